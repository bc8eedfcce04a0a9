"""A mirror from before three address changes does not restore the cluster, and the auditor does not warn about it.

With --control the mirror is updated after the changes.
"""
from loop_lib import IS_CONTROL, Cluster, HarnessError, get_last_line, run_scenario
from operator_lib import LOG_FLAGS, get_mirror_path, recover_cluster, restore_replicas, update_mirror


def check_restore_after_moves(cluster: Cluster) -> tuple[bool, str]:
    cluster.start()
    update_mirror(cluster)
    for number in (1, 2, 3):
        cluster.move_replica(cluster[number], 7600 + number)
    cluster.wait_for_margin(2)
    if IS_CONTROL:
        update_mirror(cluster)
    audit = cluster.run_command("audit", "--once", *LOG_FLAGS, "--log", get_mirror_path(cluster))
    if audit.returncode != 0:
        raise HarnessError(f"audit exited with {audit.returncode}: {get_last_line(audit)}")
    has_warning = "restore the cluster" in audit.stderr
    restore_replicas(cluster)
    error = recover_cluster(cluster)
    return bool(error) and not has_warning, f"has_warning={has_warning}; {error or 'the mirror restores the cluster'}"


run_scenario(check_restore_after_moves)
