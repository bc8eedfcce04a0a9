"""After a restore, `status` without a state file omits a running member whose address another member has in the mirror.

With --control each member moves to an unused address.
"""
# Timing-dependent.
from moves_lib import move_members
from restore_lib import ALL_REPLICAS, IS_CONTROL, Cluster, run_scenario, wait_until

ATTEMPT_COUNT = 40


def check_status(cluster: Cluster) -> tuple[bool, str]:
    cluster.create_cluster()
    cluster.update_mirror()
    move_members(cluster, {number: 7900 + number if IS_CONTROL or number == 1 else 7699 + number for number in ALL_REPLICAS})
    cluster.run_command("status")  # The admin's machine stores the current addresses. The monitor has only its configuration.
    cluster.stop_replicas()
    cluster.delete_data()
    for number in ALL_REPLICAS:
        cluster.run_command("log", "restore", f"r{number}/data", "--log", cluster.get_path("mirror"))
    cluster.start_replicas()

    def count_reports(machine: str) -> int:
        return sum(bool(replica.get("status")) for replica in cluster.run_json("status", machine=machine)["replicas"])

    wait_until("7 members report to the admin", lambda: count_reports("admin") == 7)
    report_counts = [len(cluster.list_reports()) for _ in range(ATTEMPT_COUNT)]  # Each run starts without a state file.
    failure_count = sum(count < 7 for count in report_counts)
    return failure_count > 0, f"{failure_count} of {ATTEMPT_COUNT} runs of status omit a running member; the minimum is {min(report_counts)} of 7 reports"


run_scenario(check_status)
