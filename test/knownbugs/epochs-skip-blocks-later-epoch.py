"""The member that rotated its key last returns while a recovery without it is pending. No later recovery is accepted by a quorum.

With --control the first recovery is not submitted.
"""
from epochs_lib import check_next_recovery, interrupt_recovery, restore_data, rotate_keys
from restore_lib import IS_CONTROL, Cluster, run_scenario


def check_later_epoch(cluster: Cluster) -> tuple[bool, str]:
    cluster.create_cluster()
    cluster.update_mirror()
    rotate_keys(cluster, [1, 7])
    restore_data(cluster)
    interrupt_recovery(cluster, failing_number=5, is_submitted=not IS_CONTROL)
    cluster.stop_replicas([7])
    return check_next_recovery(cluster, "r5,r7")


run_scenario(check_later_epoch)
