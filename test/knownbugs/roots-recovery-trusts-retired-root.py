"""If a member was down when a root was retired, the members accept a recovery to before the retirement, and workloads trust that root again.

With --control no member is down, and the members refuse the recovery.
"""
import shutil
import subprocess
import time

from restore_lib import IS_CONTROL, Cluster, HarnessError, Host, format_output, poll_until, run_scenario, wait_until
from roots_lib import list_roots, start_host, wait_for_root


def accepts_certificate(host: Host, certificate_path: str) -> bool:
    return subprocess.run(["openssl", "verify", "-crl_check_all", "-CAfile", host.get_path("web", "bundle.pem"), "-CRLfile", host.get_path("web", "crl.pem"),
                           certificate_path], capture_output=True).returncode == 0


def check_retirement(cluster: Cluster) -> tuple[bool, str]:
    cluster.create_cluster()
    host = start_host(cluster, "h1")
    certificate_path = shutil.copy(host.get_path("web", "cert.pem"), cluster.get_path("root-0-leaf.pem"))
    cluster.run_command("root", "rotate")
    wait_for_root(cluster, 1, "pending")
    cluster.run_command("root", "activate", 1)
    cluster.update_mirror()
    if not IS_CONTROL:
        cluster.stop_replicas([7])
    cluster.run_command("root", "retire", 0)
    wait_until("OpenSSL rejects the certificate of root 0", lambda: not accepts_certificate(host, certificate_path))
    if IS_CONTROL:
        wait_until("the key ceremony ends", lambda: "ceremony" not in cluster.run_command("status").stdout)
    time.sleep(2)  # A replica saves its size mark once a second.
    cluster.restore_replicas()
    time.sleep(2)  # The members exchange their learner marks.
    cluster.run_command("recover", "--accept-loss", "--timeout", "30s", "--out", "recovery.pem")
    result = cluster.run_command("request", "submit", "recovery.pem", "--timeout", "30s", check=False)
    if result.returncode != 0:
        if "conflict" not in result.stderr:
            raise HarnessError(f"request submit exited with {result.returncode}: {format_output(result)}")
        return False, f"the members refuse the recovery: {format_output(result)}"
    cluster.wait_until_serving()
    if poll_until(lambda: accepts_certificate(host, certificate_path), 30):
        return True, f"OpenSSL accepts a certificate of the retired root again; the roots are {list_roots(cluster)}"
    return False, "root 0 stays untrusted after the recovery"


run_scenario(check_retirement)
