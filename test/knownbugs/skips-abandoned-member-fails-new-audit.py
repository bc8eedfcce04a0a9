"""An abandoned member that was restored from the mirror serves the dropped link of its key directory, and a new auditor fails permanently.

With --control that member stays stopped.
"""
# Timing-dependent.
import time

from restore_lib import IS_CONTROL, Cluster, HarnessError, format_output, log_step, run_scenario
from skips_lib import restore_mirror, rotate_key

EXIT_MISBEHAVIOUR = 6


def check_audits(cluster: Cluster) -> tuple[bool, str]:
    cluster.create_cluster()
    cluster.update_mirror()
    rotate_key(cluster, 7)
    restore_mirror(cluster, range(1, 7))
    cluster.recover_cluster("--accept-loss", "--abandon", "r7", member_count=6)
    arguments = ("audit", "--once", "--dir", "audit", *cluster.list_log_flags())
    cluster.run_command(*arguments)
    if not IS_CONTROL:
        cluster.start_replicas([7])
    deadline = time.monotonic() + 5
    while time.monotonic() < deadline and cluster.run_command(*arguments, check=False).returncode != EXIT_MISBEHAVIOUR:
        time.sleep(0.1)
    time.sleep(5)
    log_step("a new directory: " + format_output(cluster.run_command("audit", "--once", "--dir", "other", *cluster.list_log_flags())))
    result = cluster.run_command(*arguments, check=False)
    summary = f"audit exits with {result.returncode}: {format_output(result)}"
    if result.returncode not in (0, EXIT_MISBEHAVIOUR):
        raise HarnessError(summary)
    return result.returncode == EXIT_MISBEHAVIOUR, summary


run_scenario(check_audits)
