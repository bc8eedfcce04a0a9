"""A caller's first instance is revoked, so its second has become the default SVID. Then the quorum is lost and the agent restarts.

The caller must get the stored SVID of its second instance. With --control the revoked instance is the last in the configuration.
"""
import signal

from restore_lib import IS_CONTROL, Cluster, poll_until, read_file, run_scenario, wait_until
from svid_lib import build_probe, configure_workload


def check_stored_svid(cluster: Cluster) -> tuple[bool, str]:
    probe = build_probe(cluster)
    cluster.create_cluster()
    host = cluster.join_host("h1")
    configure_workload(host, dict.fromkeys(("second", "first") if IS_CONTROL else ("first", "second")))
    host.start_agent()
    initial_crl = read_file(host.get_path("first", "crl.pem"))
    cluster.run_command("instance", "revoke", "first", "--instance", host.name)
    wait_until("the renewal is rejected", lambda: "use another instance ID" in cluster.read_log(host.name))
    wait_until("the new CRL is stored", lambda: read_file(host.get_path("first", "crl.pem")) != initial_crl)
    cluster.start_process("before", "watch-svid", host.get_path("workload.sock"), program=probe)
    wait_until("the default SVID is second/h1", lambda: "second/h1" in cluster.read_log("before"))
    cluster.stop_replicas((1, 2, 3), signal.SIGKILL)
    host.stop_agent()
    host.start_agent(wait=False)
    wait_until("the agent listens", lambda: host.get_readiness()[0])
    cluster.start_process("after", "watch-svid", host.get_path("workload.sock"), program=probe)
    is_served = poll_until(lambda: "second/h1" in cluster.read_log("after"), 40)
    return not is_served, f"the results after the restart were {sorted(set(cluster.read_log('after').splitlines()))}, expected second/h1"


run_scenario(check_stored_svid)
