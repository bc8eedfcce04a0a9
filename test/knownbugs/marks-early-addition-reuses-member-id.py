"""A member that is added while a recovery completes gets the ID that the dropped branch has given to another member.

With --control the admins add it 3 s after the cluster serves again.
"""
# Timing-dependent.
import concurrent.futures
import time

from restore_lib import IS_CONTROL, Cluster, log_step, run_scenario, wait_until

ATTEMPT_COUNT = 4
# One command would be in its backoff when the loss closes, so one starts every COMMAND_INTERVAL seconds.
COMMAND_COUNT, COMMAND_INTERVAL = 100, 0.01


def add_member(cluster: Cluster, number: int, command_count: int) -> int:
    """Returns the ID of the pending member, which a repetition of the command does not change."""
    def list_member_ids() -> list[int]:
        return [member["id"] for report in cluster.list_reports() for member in report.get("pending_members", []) if member["name"] == f"r{number}"]
    with concurrent.futures.ThreadPoolExecutor(command_count) as executor:
        for _ in range(command_count):
            executor.submit(cluster.run_command, "member", "add", f"r{number}/member.toml", check=False)
            time.sleep(COMMAND_INTERVAL)
    return wait_until(f"r{number} is pending", list_member_ids, 10)[0]


def check_member_ids(cluster: Cluster) -> tuple[bool, str]:
    cluster.create_cluster()
    for attempt in range(ATTEMPT_COUNT):
        dropped_number, new_number = 8 + 2 * attempt, 9 + 2 * attempt
        for number in (dropped_number, new_number):
            cluster.init_replica(number)
        cluster.update_mirror()
        dropped_id = add_member(cluster, dropped_number, 1)
        cluster.restore_replicas()
        time.sleep(2)  # The members exchange their links and learner marks.
        cluster.start_process("recover", "recover", "--accept-loss", "--timeout", "30s")
        if IS_CONTROL:
            cluster.wait_until_serving()
            time.sleep(3)
        new_id = add_member(cluster, new_number, COMMAND_COUNT)
        log_step(f"r{dropped_number} had ID {dropped_id}, and r{new_number} has ID {new_id}")
        if new_id == dropped_id:
            return True, f"in attempt {attempt + 1}, r{new_number} has ID {new_id}, which the dropped branch has given to r{dropped_number}"
        cluster.wait_until_serving()
        cluster.run_command("member", "cancel", "--timeout", "30s")
        time.sleep(1)  # The cancellation starts a resharing.
    return False, f"each new member has a new ID in all {ATTEMPT_COUNT} attempts"


run_scenario(check_member_ids)
