"""One source with the branch that a recovery has dropped makes a current mirror useless for good.

After a recovery with a loss, a new mirror reads from a replica and from the earlier mirror, which the runbook says to keep.
With --control it reads from the replica alone.
"""
from operator_lib import LOG_ADDRESS, lose_certificate, run_logged_command
from restore_lib import IS_CONTROL, Cluster, format_output, run_scenario


def check_new_mirror(cluster: Cluster) -> tuple[bool, str]:
    cluster.create_cluster()
    host = cluster.join_host("h1")
    lose_certificate(cluster, host)
    host.issue_certificate("kept")
    stale_flags = [] if IS_CONTROL else ["--log", "dropped-mirror"]
    first_run = run_logged_command(cluster, "log", "mirror", "new-mirror", "--timeout", "3s", "--log", LOG_ADDRESS, *stale_flags)
    cluster.append_entries(host, 80)  # the recovered log is now longer than the dropped branch
    later_run = run_logged_command(cluster, "log", "mirror", "new-mirror", "--repair", "--log", LOG_ADDRESS)
    consistency = run_logged_command(cluster, "log", "consistency", "kept/receipt.tlog-proof", "--log", "new-mirror")
    return later_run.returncode != 0 or consistency.returncode != 0, (
        f"the first run exits with {first_run.returncode}; a later run with --repair from the replica alone exits with {later_run.returncode}; "
        f"a receipt of the recovered log gives {consistency.returncode} against the mirror: {format_output(later_run, 150)}")


run_scenario(check_new_mirror)
