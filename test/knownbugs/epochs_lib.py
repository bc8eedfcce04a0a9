"""Shared code of the epochs-*.py scripts, which use the cluster of restore_lib."""
import signal
import time
from collections.abc import Sequence

from restore_lib import ALL_REPLICAS, Cluster, format_output, log_step, poll_until, wait_until


def rotate_keys(cluster: Cluster, numbers: Sequence[int]) -> None:
    for number in numbers:
        epoch = cluster.get_status()["epoch"]
        cluster.run_command("member", "rotate", f"r{number}", "--timeout", "30s")
        wait_until(f"epoch {epoch} ends", lambda: cluster.get_status().get("epoch", 0) > epoch)
    time.sleep(2)  # A replica saves its head and its size mark once a second.


def restore_data(cluster: Cluster) -> None:
    """Replaces every data directory with a restore of the mirror, and starts no replica."""
    cluster.stop_replicas(signal_number=signal.SIGKILL)
    cluster.delete_data()
    for number in ALL_REPLICAS:
        cluster.run_command("log", "restore", f"r{number}/data", "--log", cluster.get_path("mirror"))


def interrupt_recovery(cluster: Cluster, failing_number: int, is_submitted: bool) -> None:
    """Creates a recovery of r1 to r5. Replica failing_number fails before it has accepted that, and then r6 and r7 start."""
    cluster.start_replicas(range(1, 6))
    cluster.wait_for_learners(5, 5)
    time.sleep(3)  # The members exchange their links and learner marks.
    cluster.run_command("recover", "--accept-loss", "--abandon", "r6,r7", "--out", "first.pem")
    cluster.processes[f"r{failing_number}"].send_signal(signal.SIGSTOP)
    if is_submitted:
        cluster.start_process("submit", "request", "submit", "first.pem")
        wait_until("four members have accepted the recovery", lambda: sum("has_pending_recovery" in report for report in cluster.list_reports()) == 4)
    cluster.stop_processes(["submit", f"r{failing_number}"], signal.SIGKILL)
    cluster.start_replicas((6, 7))
    time.sleep(3)


def check_next_recovery(cluster: Cluster, abandoned_name: str) -> tuple[bool, str]:
    result = cluster.run_command("recover", "--accept-loss", "--abandon", abandoned_name, "--timeout", "6s", check=False)
    log_step(format_output(result))
    if poll_until(lambda: cluster.get_serving_status(5), 20):
        return False, "the cluster serves after the next recovery"
    print(cluster.run_command("status", check=False).stdout)
    return True, f"recover exits with {result.returncode}, and six running members do not serve"
