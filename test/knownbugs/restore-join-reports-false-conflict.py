"""`septet host join` that waits for a recovery with a loss is rejected, although the recovered log contains its token's tree.

With --control the join starts after the recovery.
"""
import time

from restore_lib import IS_CONTROL, Cluster, HarnessError, run_scenario


def check_join(cluster: Cluster) -> tuple[bool, str]:
    cluster.create_cluster()
    host = cluster.join_host("h1")
    cluster.update_mirror()
    cluster.append_entries(host, 5)
    cluster.stop_replicas()
    participants = (1, 2, 3, 4, 5, 6)
    cluster.delete_data(participants)
    for number in participants:
        cluster.run_command("log", "restore", f"r{number}/data", "--log", cluster.get_path("mirror"))

    # An attempt during the outage stores the head of r7, which the recovery drops.
    cluster.start_replicas([7])
    arguments = ("host", "join", "--token", "all.token", "--name", "h2", "--datacenter", "site1")
    if cluster.run_command(*arguments, "--timeout", "4s", machine="h2", check=False).returncode != 4:
        raise HarnessError("expected exit code 4 from a join without a quorum")
    cluster.stop_replicas([7])
    cluster.start_replicas(participants)
    cluster.wait_for_learners(6, member_count=6)

    if IS_CONTROL:
        cluster.recover_cluster("--accept-loss", "--abandon", "r7", member_count=6)
    process = cluster.start_process("join", *arguments, "--timeout", "40s", machine="h2")
    if not IS_CONTROL:
        time.sleep(1)
        cluster.recover_cluster("--accept-loss", "--abandon", "r7", member_count=6)
    cluster.append_entries(host, 5)
    exit_code, output = process.wait(60), cluster.read_log("join")
    if exit_code != 0 and "is a prefix of" not in output:
        raise HarnessError(f"host join exited with {exit_code}: {output}")
    return exit_code != 0, f"host join exited with {exit_code}: {output}"


run_scenario(check_join)
