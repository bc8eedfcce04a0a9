"""After a run that comes later than the retention, a mirror denies entries that it served before.

With --control a run in between leaves no gap.
"""
from operator_lib import LOG_ADDRESS, SHORT_RETENTION_FLAGS, run_logged_command, wait_until_pruned
from restore_lib import IS_CONTROL, Cluster, run_scenario


def check_mirror_with_gap(cluster: Cluster) -> tuple[bool, str]:
    cluster.create_cluster(*SHORT_RETENTION_FLAGS)
    host = cluster.join_host("h1")
    index = host.issue_certificate("p1", service="payments")
    cluster.update_mirror()
    cluster.run_command("log", "get", index, "--log", "mirror")
    cluster.append_entries(host, 140)
    if IS_CONTROL:
        cluster.update_mirror()
    wait_until_pruned(index)
    run_logged_command(cluster, "log", "mirror", "mirror", "--log", LOG_ADDRESS)
    exit_code = run_logged_command(cluster, "log", "get", index, "--log", "mirror").returncode
    return exit_code != 0, f"log get read entry {index} from the mirror, and after the last run exits with {exit_code}"


run_scenario(check_mirror_with_gap)
