"""`septet audit --accept-gap 010` runs, although a number with a leading zero must be refused with exit code 2.

With --control the same number goes to another integer flag, --epoch of `septet log policy`.
"""
from restore_lib import IS_CONTROL, Cluster, HarnessError, format_output, run_scenario


def check_leading_zero(cluster: Cluster) -> tuple[bool, str]:
    cluster.create_cluster()
    arguments = ("log", "policy", "--epoch") if IS_CONTROL else ("audit", "--once", *cluster.list_log_flags(), "--accept-gap")
    result = cluster.run_command(*arguments, "010", check=False)
    summary = f"{arguments[-1]} 010 exits with {result.returncode}: {format_output(result, 120)}"
    if result.returncode not in (0, 2):
        raise HarnessError(summary)
    return result.returncode == 0, summary


run_scenario(check_leading_zero)
