"""Shared code of the evicted-*.py scripts, which use the cluster of restore_lib."""
import signal
import time

from restore_lib import IS_CONTROL, Cluster

RECOVERY_COUNT = 16 if IS_CONTROL else 17
PARTICIPANTS = range(1, 6)


def recover_from_mirror(cluster: Cluster) -> None:
    time.sleep(1.2)  # A replica saves its head and its size mark once a second.
    cluster.stop_replicas(signal_number=signal.SIGKILL)
    cluster.delete_data(PARTICIPANTS)
    for number in PARTICIPANTS:
        cluster.run_command("log", "restore", f"r{number}/data", "--log", cluster.get_path("mirror"))
    cluster.start_replicas(PARTICIPANTS)
    cluster.wait_for_learners(len(PARTICIPANTS), len(PARTICIPANTS))
    time.sleep(1.5)  # The members exchange their links and learner marks.
    cluster.run_command("recover", "--accept-loss", "--abandon", "r6,r7", "--timeout", "30s")
    cluster.wait_until_serving(len(PARTICIPANTS))


def run_recoveries(cluster: Cluster) -> None:
    """Runs RECOVERY_COUNT recoveries without r6 and r7. Only the first drops the entries that the mirror now lacks."""
    recover_from_mirror(cluster)
    time.sleep(1)  # The members rotate their keys.
    cluster.update_mirror()
    for _ in range(RECOVERY_COUNT - 1):
        recover_from_mirror(cluster)
