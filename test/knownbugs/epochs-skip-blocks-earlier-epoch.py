"""The only member that has rotated its key fails while a recovery that skips its epoch is pending. No later recovery completes.

With --control the first recovery is not submitted.
"""
# Timing-dependent.
from epochs_lib import check_next_recovery, interrupt_recovery, restore_data, rotate_keys
from restore_lib import IS_CONTROL, Cluster, run_scenario


def check_earlier_epoch(cluster: Cluster) -> tuple[bool, str]:
    cluster.create_cluster()
    cluster.update_mirror()
    rotate_keys(cluster, [1])
    restore_data(cluster)
    interrupt_recovery(cluster, failing_number=1, is_submitted=not IS_CONTROL)
    return check_next_recovery(cluster, "r1")


run_scenario(check_earlier_epoch)
