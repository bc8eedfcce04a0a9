"""A mirror cannot restore the cluster if three members have since moved to addresses that other members had in it.

With --control each member moves to an unused address.
"""
from operator_lib import move_members, restore_mirror
from restore_lib import IS_CONTROL, Cluster, format_output, run_scenario


def check_restore(cluster: Cluster) -> tuple[bool, str]:
    cluster.create_cluster()
    cluster.update_mirror()
    move_members(cluster, {1: 7901, 2: 7902, 3: 7903, 4: 7904} if IS_CONTROL else {1: 7901, 2: 7701, 3: 7702, 4: 7703})
    restore_mirror(cluster)
    recovery = cluster.run_command("recover", "--accept-loss", "--timeout", "10s", check=False)
    change = cluster.run_command("member", "set-address", "r1", "127.0.0.1:7901", "--timeout", "15s", check=False)
    return change.returncode != 0, f"set-address exits with {change.returncode} after recover has exited with {recovery.returncode}: {format_output(recovery)}"


run_scenario(check_restore)
