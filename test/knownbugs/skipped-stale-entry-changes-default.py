"""A caller's first instance, which has no files, is rejected and then granted. The agent gets SIGTERM right after it has served
that SVID, and starts again without a quorum.

The caller's default SVID must not become that of its second instance. With --control the agent runs for another 3 s before SIGTERM.
"""
# Timing-dependent.
import signal
import time
from pathlib import Path

from restore_lib import IS_CONTROL, Cluster, poll_until, run_scenario, wait_until
from skipped_lib import build_probe, configure_workload


def check_default_svid(cluster: Cluster) -> tuple[bool, str]:
    probe = build_probe(cluster)
    cluster.create_cluster()
    host = cluster.join_host("h1")
    cluster.run_command("group", "set", "all", "--service", "second", "--network", "10.0.0.0/8")
    configure_workload(host, {"first": None, "second": None})
    config_path = Path(host.get_path("septet.toml"))
    config_path.write_text(config_path.read_text().replace('files.directory = "first"\n', ""))
    host.start_agent(wait=False)
    cluster.start_process("before", host.get_path("workload.sock"), program=probe)
    wait_until("the default SVID is second/h1", lambda: "second/h1" in cluster.read_log("before"))
    time.sleep(2)
    cluster.run_command("group", "set", "all", "--service", "*", "--network", "10.0.0.0/8")
    wait_until("the default SVID is first/h1", lambda: "first/h1" in cluster.read_log("before"), 90, 0.01)
    time.sleep(3 if IS_CONTROL else 0)
    host.stop_agent()
    cluster.stop_replicas((1, 2, 3), signal.SIGKILL)
    host.start_agent(wait=False)
    wait_until("the agent listens", lambda: host.get_readiness()[0])
    cluster.start_process("after", host.get_path("workload.sock"), program=probe)
    has_changed = poll_until(lambda: "second/h1" in cluster.read_log("after"), 15)
    return has_changed, f"the results after the restart were {cluster.read_log('after').splitlines()}, expected no second/h1"


run_scenario(check_default_svid)
