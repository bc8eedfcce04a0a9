"""A caller has two instances with files. The first one's certificate has expired, the second one's is valid, and the agent starts without a quorum.

The caller must get the stored SVID 5 s after the start, or else none until the first instance has a certificate.
It gets none for 30 s, and then the second as its default. With --control the agent starts before the first certificate expires.
"""
import shutil
import time

from restore_lib import IS_CONTROL, Cluster, poll_until, run_scenario
from standby_lib import build_probe, configure_workload

LIFETIME = 120


def check_stored_svid(cluster: Cluster) -> tuple[bool, str]:
    probe = build_probe(cluster)
    cluster.create_cluster()
    cluster.run_command("parameters", "set", "--cert-lifetime", f"{LIFETIME}s", "--max-clock-skew", "2s")
    host = cluster.join_host("h1")
    socket_path = configure_workload(host)
    host.start_agent()
    issued_at = time.monotonic()
    host.stop_agent()
    shutil.move(host.get_path("first"), host.get_path("saved"))
    shutil.rmtree(host.get_path("second"))
    time.sleep(55)  # Independent renewals give the same offset between two expiries.
    host.start_agent()
    host.stop_agent()
    shutil.rmtree(host.get_path("first"))
    shutil.move(host.get_path("saved"), host.get_path("first"))
    cluster.stop_replicas()
    if not IS_CONTROL:
        time.sleep(max(0, issued_at + LIFETIME + 2 - time.monotonic()))
    cluster.start_process("workload", "watch-svid", socket_path, program=probe)
    started_at = time.monotonic()
    host.start_agent(wait=False)
    has_svid = poll_until(lambda: "/h1" in cluster.read_log("workload"), 40)
    delay = time.monotonic() - started_at
    return has_svid and delay > 12, f"results until {delay:.0f} s after the start: {cluster.read_log('workload').split()}"


run_scenario(check_stored_svid)
