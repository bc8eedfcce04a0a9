"""A caller's second instance is rejected. In an outage the configuration moves it before the first, and the agent restarts.

The caller must keep the SVID of its granted instance. With --control the agent reloads the configuration before the restart.
"""
import signal
import time

from restore_lib import IS_CONTROL, Cluster, poll_until, run_scenario, wait_until
from skipped_lib import build_probe, configure_workload


def check_default_svid(cluster: Cluster) -> tuple[bool, str]:
    probe = build_probe(cluster)
    cluster.create_cluster()
    host = cluster.join_host("h1")
    cluster.run_command("group", "set", "all", "--service", "granted", "--network", "10.0.0.0/8")
    configure_workload(host, {"granted": None, "rejected": None})
    host.start_agent(wait=False)
    cluster.start_process("before", host.get_path("workload.sock"), program=probe)
    wait_until("the default SVID is granted/h1", lambda: "granted/h1" in cluster.read_log("before"))
    time.sleep(5)  # The agent writes the files and observes the rejection.
    cluster.stop_replicas((1, 2, 3), signal.SIGKILL)
    configure_workload(host, {"rejected": None, "granted": None})
    if IS_CONTROL:
        host.signal_agent(signal.SIGHUP)
        wait_until("the reload ends", lambda: "configuration reloaded" in cluster.read_log("h1"))
    host.stop_agent()
    host.start_agent(wait=False)
    wait_until("the agent listens", lambda: host.get_readiness()[0])
    cluster.start_process("after", host.get_path("workload.sock"), program=probe)
    has_svid = poll_until(lambda: "granted/h1" in cluster.read_log("after"), 25)
    return not has_svid, f"the results after the restart were {cluster.read_log('after').splitlines()}, expected granted/h1"


run_scenario(check_default_svid)
