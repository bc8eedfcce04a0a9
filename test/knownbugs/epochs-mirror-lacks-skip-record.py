"""After a restore from a mirror that was updated during a recovery that skips epochs, every new auditor reports a fork.

With --control the mirror is updated again once that recovery is complete.
"""
# Timing-dependent.
import signal
import time

from epochs_lib import restore_data, rotate_keys
from restore_lib import IS_CONTROL, Cluster, HarnessError, fetch_url, format_output, log_step, run_scenario, wait_until

EXIT_MISBEHAVIOUR = 6


def get_checkpoint_size() -> int:
    status_code, body = fetch_url("http://127.0.0.1:7721/checkpoint")
    return int(body.split()[1]) if status_code == 200 else 0


def start_recovery(cluster: Cluster, process_name: str) -> None:
    """Returns once the first batch of the recovered log has committed."""
    restore_data(cluster)
    cluster.start_replicas()
    cluster.wait_for_learners(7)
    restored_size = wait_until("r1 serves a checkpoint", get_checkpoint_size)
    cluster.start_process(process_name, "recover", "--accept-loss")
    wait_until("a batch has committed", lambda: get_checkpoint_size() > restored_size, interval=0.003)


def check_audit(cluster: Cluster) -> tuple[bool, str]:
    cluster.create_cluster()
    cluster.update_mirror()
    rotate_keys(cluster, [1])
    start_recovery(cluster, "first")
    cluster.stop_replicas((5, 6, 7), signal.SIGKILL)
    log_step(format_output(cluster.run_command("log", "mirror", "mirror", *cluster.list_log_flags(), "--timeout", "4s", check=False)))
    cluster.start_replicas((5, 6, 7))
    cluster.wait_until_serving()
    time.sleep(2)  # A replica saves its size mark once a second.
    if IS_CONTROL:
        cluster.update_mirror()
    start_recovery(cluster, "second")
    cluster.wait_until_serving()
    result = cluster.run_command("audit", "--once", "--dir", "audit", *cluster.list_log_flags(), check=False)
    summary = f"audit exits with {result.returncode}: {format_output(result)}"
    if result.returncode not in (0, EXIT_MISBEHAVIOUR):
        raise HarnessError(summary)
    return result.returncode == EXIT_MISBEHAVIOUR, summary


run_scenario(check_audit)
