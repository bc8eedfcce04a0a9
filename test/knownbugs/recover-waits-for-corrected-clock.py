"""`septet recover` waits 50 minutes for a clock offset that has been corrected, and no flag skips the wait.

max_clock_skew is 1 h, and the leader's clock is 50 minutes ahead for two requests. With --control its clock is right.
septet-fleet only supplies the clock offset, and has no lying behaviour.
"""
import signal
import time
from datetime import datetime
from pathlib import Path

from restore_lib import ALL_REPLICAS, IS_CONTROL, PROGRAM, Cluster, HarnessError, poll_until, run_scenario, wait_until

LOST_REPLICAS = ALL_REPLICAS[:5]


def set_clock_offset(cluster: Cluster, member_name: str, offset_minutes: int) -> None:
    Path(cluster.get_path(member_name, "clock-offset")).write_text(f"{offset_minutes}m")

    def has_offset() -> bool:
        times = [datetime.fromisoformat(report["wall_time"]).timestamp() for report in cluster.list_reports() if report["name"] == member_name]
        return any(abs(wall_time - time.time() - 60 * offset_minutes) < 30 for wall_time in times)
    wait_until(f"{member_name} has a clock offset of {offset_minutes} minutes", has_offset)


def check_recovery_delay(cluster: Cluster) -> tuple[bool, str]:
    cluster.create_cluster("--max-clock-skew", "1h")
    cluster.stop_replicas()
    for number in ALL_REPLICAS:
        cluster.start_process(f"r{number}", "liar", "--config", f"r{number}/replica.toml", "--clock-offset-file", f"r{number}/clock-offset", program=PROGRAM + "-fleet")
    cluster.wait_until_serving()
    host, leader_name = cluster.join_host("h1"), cluster.list_reports()[0]["leader"]
    for offset_minutes in (0 if IS_CONTROL else 50, 0):
        set_clock_offset(cluster, leader_name, offset_minutes)
        cluster.append_entries(host, 2)
    wait_until("all members have one size", lambda: len({report["size"] for report in cluster.list_reports()}) == 1)
    cluster.stop_replicas(signal_number=signal.SIGKILL)
    cluster.delete_data(LOST_REPLICAS)
    cluster.start_replicas()
    cluster.wait_for_learners(len(LOST_REPLICAS))

    process = cluster.start_process("recover", "recover", "--timeout", "10s", "--out", "recovery.pem")
    if poll_until(lambda: process.poll() is not None, 30):
        cluster.run_command("request", "submit", "recovery.pem")
        cluster.wait_until_serving()
        return False, "the recovered cluster serves"
    if "waiting" not in cluster.read_log("recover"):
        raise HarnessError("recover still runs after 30 s, and reports no wait")
    return True, "recover still runs after 30 s: " + cluster.read_log("recover")


run_scenario(check_recovery_delay)
