"""The directory of api becomes a link to that of web. The agents start after their certificates have expired.

The directory of web must keep a certificate of web. With --control api keeps its own directory.
"""
# Timing-dependent.
import subprocess
import time
from pathlib import Path

from restore_lib import IS_CONTROL, Cluster, Host, read_file, run_scenario, wait_until

HOST_COUNT, LIFETIME = 12, 20


def read_subject(host: Host) -> str:
    return subprocess.check_output(["openssl", "x509", "-noout", "-subject", "-in", host.get_path("web", "cert.pem")], text=True)


def check_certificates(cluster: Cluster) -> tuple[bool, str]:
    cluster.create_cluster("--cert-lifetime", f"{LIFETIME}s", "--max-clock-skew", "2s")
    hosts = [cluster.join_host(f"h{index}") for index in range(HOST_COUNT)]
    for index, host in enumerate(hosts):
        host.write_config(dict.fromkeys(("api", "web") if index % 2 else ("web", "api")))
        host.start_agent()
        host.stop_agent()
        if not IS_CONTROL:
            Path(host.get_path("link")).symlink_to("web")
            config_path = Path(host.get_path("septet.toml"))
            config_path.write_text(config_path.read_text().replace('files.directory = "api"', 'files.directory = "link"'))
    time.sleep(LIFETIME + 2)
    expired_certificates = {read_file(host.get_path("web", "cert.pem")) for host in hosts}
    for host in hosts:
        host.start_agent(wait=False)
    wait_until("each web/cert.pem is replaced", lambda: all(read_file(host.get_path("web", "cert.pem")) not in expired_certificates for host in hosts))
    wrong_count = sum("api.svc" in read_subject(host) for host in hosts)
    return wrong_count > 0, f"web/cert.pem has a certificate of api on {wrong_count} of {HOST_COUNT} hosts, expected 0"


run_scenario(check_certificates)
