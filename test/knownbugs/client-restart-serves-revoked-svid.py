"""An instance with files is revoked while its agent is stopped. The agent restarts with a quorum, and a workload calls the Workload API at once.

The caller must get no SVID. The two replicas of the host's site are paused, which delays the first CRL. With --control the agent stops after the revocation.
"""
# Timing-dependent.
import signal
import time

from client_lib import build_probe
from restore_lib import IS_CONTROL, Cluster, HarnessError, read_file, run_scenario


def check_first_response(cluster: Cluster) -> tuple[bool, str]:
    probe = build_probe(cluster)
    cluster.create_cluster()
    host = cluster.join_host("h1")
    host.write_config({"web": None})
    config_path, socket_path = host.get_path("septet.toml"), host.get_path("workload.sock")
    config = read_file(config_path).decode().replace("[agent]\n", f'[agent]\nworkload_socket = "{socket_path}"\n')
    with open(config_path, "w") as file:
        file.write(config + 'workload.user = "0"\n')
    host.start_agent()
    if not IS_CONTROL:
        host.stop_agent()
    cluster.run_command("instance", "revoke", "web", "--instance", host.name)
    for name in ("r1", "r2"):
        cluster.processes[name].send_signal(signal.SIGSTOP)
    time.sleep(10)
    host.stop_agent()
    cluster.wait_until_serving(5)
    workload = cluster.start_process("workload", "fetch-svid", socket_path, program=probe)
    time.sleep(1)
    host.start_agent(wait=False)
    workload.wait(70)
    first_response = cluster.read_log("workload")
    time.sleep(5)
    later_response = host.run_command("fetch-svid", socket_path, program=probe).stdout
    if "is revoked" not in later_response:
        raise HarnessError(f"the response after 5 s is {later_response!r}, expected a revocation")
    return first_response.startswith("serial"), f"first response: {first_response}; after 5 s: {later_response}"


run_scenario(check_first_response)
