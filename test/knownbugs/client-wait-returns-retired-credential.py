"""A Go program starts with a stored credential whose root was retired 6 s before, calls WaitForCredential, and dials a server.

The server must accept the call. With --control the root is still retiring.
"""
# Timing-dependent.
import time

from client_lib import add_service_network, build_probe
from restore_lib import IS_CONTROL, Cluster, log_step, run_scenario, wait_until


def check_stored_credential(cluster: Cluster) -> tuple[bool, str]:
    probe = build_probe(cluster)
    add_service_network()
    cluster.create_cluster()
    server, host = cluster.join_host("server"), cluster.join_host("h1")
    cluster.start_process("web", "serve-tls", "10.0.0.1:8443", machine=server.name, program=probe)
    wait_until("the server listens", lambda: "listening" in cluster.read_log("web"))
    log_step(host.run_command("call-server", "credential.json", program=probe).stdout)
    cluster.run_command("root", "rotate")
    wait_until("root 1 is active", lambda: cluster.run_command("root", "activate", 1, check=False).returncode == 0, interval=1)
    if not IS_CONTROL:
        cluster.run_command("root", "retire", 0)
    time.sleep(6)
    results = [host.run_command("call-server", "credential.json", program=probe).stdout for _ in range(10)]
    retired_count = sum("is_retired=true" in result for result in results)
    failures = [result for result in results if "accepted" not in result]
    return len(failures) > 0, f"{retired_count} of {len(results)} starts got the credential of the retired root, and {len(failures)} failed to call the server: {failures[:1]}"


run_scenario(check_stored_credential)
