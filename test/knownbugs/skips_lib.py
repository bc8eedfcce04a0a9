"""Shared code of the skips-*.py scripts, which use the cluster of restore_lib."""
import signal
import time
from collections.abc import Sequence

from restore_lib import ALL_REPLICAS, Cluster, wait_until


def rotate_key(cluster: Cluster, number: int) -> None:
    epoch = cluster.get_status()["epoch"]
    cluster.run_command("member", "rotate", f"r{number}", "--timeout", "30s")
    wait_until(f"epoch {epoch} ends", lambda: cluster.get_status().get("epoch", 0) > epoch)


def restore_mirror(cluster: Cluster, started_numbers: Sequence[int], mirror_directory: str = "mirror") -> None:
    """Replaces every data directory with a restore of mirror_directory, and starts the replicas in started_numbers."""
    time.sleep(2)  # A replica saves its head and its size mark once a second.
    cluster.stop_replicas(signal_number=signal.SIGKILL)
    cluster.delete_data()
    for number in ALL_REPLICAS:
        cluster.run_command("log", "restore", f"r{number}/data", "--log", cluster.get_path(mirror_directory))
    cluster.start_replicas(started_numbers)
    cluster.wait_for_learners(len(started_numbers), len(started_numbers))
    time.sleep(2)  # The members exchange their links and learner marks.
