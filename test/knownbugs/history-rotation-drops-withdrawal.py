"""A Go client that rotates its host key while it repeats its lost withdrawals gives one of them up, and the withdrawn endpoint stays in every lookup.

With --control it rotates the key 5 s after the recovery.
"""
# Timing-dependent.
import time

from history_lib import Probe, list_instances
from restore_lib import IS_CONTROL, Cluster, poll_until, run_scenario

INSTANCE_COUNT = 30
# One rotation shows the bug if it commits before the concurrent repetition, which is a race.
ROTATION_COUNT = 8


def check_withdrawals(cluster: Cluster) -> tuple[bool, str]:
    cluster.create_cluster()
    probe = Probe(cluster, cluster.join_host("h1").name)
    for number in range(INSTANCE_COUNT):
        probe.run_call(f"register i{number}")
    cluster.update_mirror()
    for number in range(INSTANCE_COUNT):
        probe.run_call(f"deregister i{number}")
    cluster.restore_replicas()
    probe.start_call("register live")
    if not IS_CONTROL:
        for _ in range(ROTATION_COUNT):
            probe.start_call("rotate")
    cluster.recover_cluster("--accept-loss")
    probe.wait_for_success()
    if IS_CONTROL:
        time.sleep(5)
        for _ in range(ROTATION_COUNT):
            probe.start_call("rotate")
    for _ in range(ROTATION_COUNT):
        probe.wait_for_success()
    poll_until(lambda: list_instances(cluster) == ["live"], 20)
    withdrawn_instances = [instance for instance in list_instances(cluster) if instance != "live"]
    return bool(withdrawn_instances), f"a lookup gives {len(withdrawn_instances)} of {INSTANCE_COUNT} deregistered endpoints: {withdrawn_instances}"


run_scenario(check_withdrawals)
