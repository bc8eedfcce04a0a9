"""A restarted agent must replace an altered bundle.pem, and must serve no root that the log has never had (A5, A15, G1).

Another CA's certificate is appended to bundle.pem, and the agent restarts while no replica answers.
Control: the replicas answer.
"""
import signal
import subprocess
import time

from cryptography.hazmat.primitives import serialization

import connectors_lib as lib


def check(cluster: lib.Cluster) -> tuple[bool, str]:
    cluster.start_dev()
    host = cluster.join_host("h1")
    host.write_config("workload_socket = 'workload.sock'\n" + lib.format_service("web", "w1", "10.0.0.1:443", "[service.workload]\nuser = '0'"))
    host.start_agent()
    lib.wait_until_ready(host)
    lib.stop_agent(host)
    foreign_path, bundle_path = cluster.directory / "foreign.pem", host.config_path.with_name("tls-web-w1") / "bundle.pem"
    subprocess.run(["openssl", "req", "-x509", "-newkey", "ed25519", "-nodes", "-subj", "/CN=Foreign CA", "-keyout", cluster.directory / "foreign.key",
                    "-out", foreign_path], check=True, capture_output=True)
    with open(bundle_path, "a") as bundle_file:
        bundle_file.write(foreign_path.read_text())
    for number in range(1, 1 if lib.IS_CONTROL else 8):
        cluster.stop_replica(f"r{number}", signal.SIGKILL)
    host.start_agent()
    time.sleep(8)
    response = lib.wait_until(lambda: lib.fetch_svids(host.config_path.with_name("workload.sock"))[0], 10, "an SVID")
    is_served = lib.read_certificate(foreign_path).public_bytes(serialization.Encoding.DER) in response
    is_in_file = foreign_path.read_text() in bundle_path.read_text()
    return is_served or is_in_file, f"8 s after the start, the foreign root is in the Workload API's bundle: {is_served}; in bundle.pem: {is_in_file}"


lib.run_check(check)
