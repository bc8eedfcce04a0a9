"""A replica whose log is a valid prefix fetches a dropped branch from another abandoned replica and exits, if both have missed 18 recoveries.

With --control there are 16 recoveries, so the latest records include the first.
"""
# Timing-dependent.
import signal
import time

from restore_lib import IS_CONTROL, Cluster, poll_until, run_scenario

RECOVERY_COUNT = 16 if IS_CONTROL else 18
PARTICIPANTS = range(1, 6)


def recover_from_mirror(cluster: Cluster) -> None:
    cluster.stop_replicas(signal_number=signal.SIGKILL)
    cluster.delete_data(PARTICIPANTS)
    for number in PARTICIPANTS:
        cluster.run_command("log", "restore", f"r{number}/data", "--log", cluster.get_path("mirror"))
    cluster.start_replicas(PARTICIPANTS)
    cluster.wait_for_learners(len(PARTICIPANTS), len(PARTICIPANTS))
    time.sleep(1.3)  # The members exchange their links and learner marks.
    cluster.run_command("recover", "--accept-loss", "--abandon", "r6,r7", "--timeout", "30s")
    cluster.wait_until_serving(len(PARTICIPANTS))
    time.sleep(0.7)  # The members rotate their keys.


def check_replica(cluster: Cluster) -> tuple[bool, str]:
    cluster.create_cluster()
    cluster.stop_replicas([7])
    cluster.update_mirror()
    cluster.run_command("member", "rotate", "r1")
    time.sleep(2)  # r1 rotates its key.
    recover_from_mirror(cluster)
    cluster.update_mirror()
    for _ in range(RECOVERY_COUNT - 1):
        recover_from_mirror(cluster)
    cluster.start_replicas([6, 7])
    if poll_until(lambda: cluster.processes["r7"].poll() is not None, 15):
        return True, f"r7 has exited: {cluster.read_log('r7').splitlines()[-1]}"
    cluster.wait_until_serving(6, 15)
    return False, "r7 serves"


run_scenario(check_replica)
