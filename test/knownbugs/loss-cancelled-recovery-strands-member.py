"""A survivor that has accepted a recovery, and is down while the others cancel and replace it, never leaves its epoch.

With --control r2 stops before the first recovery is submitted.
"""
import signal
import time

from restore_lib import IS_CONTROL, Cluster, log_step, poll_until, run_scenario, wait_until


def check_absent_survivor(cluster: Cluster) -> tuple[bool, str]:
    def get_report(name: str) -> dict:
        return next((report for report in cluster.list_reports() if report["name"] == name), {})

    cluster.create_cluster()
    cluster.create_admin_machine("other-admin")
    first_epoch = cluster.get_status()["epoch"]
    cluster.stop_replicas([1, 2])
    cluster.run_command("member", "rotate", "r6", "--timeout", "30s", machine="other-admin")
    wait_until("r6 has rotated its key", lambda: get_report("r7").get("epoch", 0) > first_epoch)
    time.sleep(2)  # A replica saves its head and its size mark once a second.
    cluster.stop_replicas(signal_number=signal.SIGKILL)
    cluster.delete_data([3, 4, 5])
    cluster.start_replicas(range(1, 6))
    cluster.wait_for_learners(3, 5)
    wait_until("the learners have caught up", lambda: len({report["size"] for report in cluster.list_reports()}) == 1)
    cluster.run_command("recover", "--abandon", "r6,r7", "--timeout", "30s", "--out", "first.pem")
    cluster.stop_replicas([2, 5] if IS_CONTROL else [5])  # Without r5, r2 fails between its acceptance and the first batch.
    cluster.run_command("request", "submit", "first.pem", "--timeout", "3s", check=False)
    wait_until("a survivor has the recovery", lambda: get_report("r1" if IS_CONTROL else "r2").get("has_pending_recovery"))
    cluster.stop_replicas([2])
    cluster.start_replicas([5, 6, 7])
    lost_size = wait_until("r7 runs", lambda: get_report("r7"))["size"]
    wait_until("six members hold the rotation", lambda: sum(report["size"] >= lost_size and report["epoch"] > first_epoch for report in cluster.list_reports()) == 6)
    cluster.recover_cluster("--abandon", "r2", member_count=6)
    for _ in range(2):
        cluster.stop_replicas([2])
        cluster.start_replicas([2])
        if poll_until(cluster.get_serving_status, 35):
            return False, "r2 serves the recovered log"
        log_step(cluster.run_command("status", check=False).stdout)
    cluster.print_log_tail("r2")
    stale_report, latest_epoch = get_report("r2"), get_report("r1")["epoch"]
    cluster.stop_replicas([2])
    cluster.delete_data([2])
    cluster.start_replicas([2])
    is_serving = bool(poll_until(cluster.get_serving_status, 20))
    return True, f"r2 is {stale_report['phase']} in epoch {stale_report['epoch']} of {latest_epoch} after 70 s and a restart; it serves once its data is deleted: {is_serving}"


run_scenario(check_absent_survivor)
