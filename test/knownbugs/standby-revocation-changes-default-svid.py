"""A caller has two instances. The first one's certificate is revoked with --keep-instance while the agent is stopped.

After the start, the caller's default SVID must be that of its first instance. With --control the second one's certificate is revoked instead.
"""
# Timing-dependent.
from restore_lib import IS_CONTROL, Cluster, run_scenario, wait_until
from standby_lib import build_probe, configure_workload


def check_default_svid(cluster: Cluster) -> tuple[bool, str]:
    probe = build_probe(cluster)
    cluster.create_cluster()
    host = cluster.join_host("h1")
    socket_path = configure_workload(host)
    host.start_agent()
    host.stop_agent()
    cluster.run_command("cert", "revoke", host.get_path("second" if IS_CONTROL else "first"), "--keep-instance")
    cluster.start_process("workload", "watch-svid", socket_path, program=probe)
    host.start_agent()
    wait_until("the default SVID is first/h1", lambda: cluster.read_log("workload").endswith("first/h1\n"))
    results = cluster.read_log("workload").split()
    return "second/h1" in results, f"the default SVIDs after the start were {results}"


run_scenario(check_default_svid)
