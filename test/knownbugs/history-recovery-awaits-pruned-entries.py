"""After a recovery with two survivors, the five learners wait for entries that both survivors have pruned.

The retention was raised after the pruning. With --control three members survive.
"""
import signal
import subprocess

from restore_lib import ALL_REPLICAS, IS_CONTROL, PROGRAM, Cluster, fetch_url, format_output, log_step, poll_until, run_scenario, wait_until


def get_first_index(number: int) -> int:
    return int(fetch_url(f"http://127.0.0.1:{7720 + number}/first-index")[1])


def check_backfill_after_recovery(cluster: Cluster) -> tuple[bool, str]:
    cluster.create_cluster("--cert-lifetime", "20s", "--max-clock-skew", "4s", "--retention", "20s")
    subprocess.run([PROGRAM + "-fleet", "storm", "--instances", "600", "--hosts", "2"], env=cluster.build_environment("admin"), capture_output=True, check=True)
    wait_until("every member has pruned", lambda: all(get_first_index(number) >= 512 for number in ALL_REPLICAS))
    cluster.run_command("parameters", "set", "--retention", "90d")
    wait_until("the margin is 2", lambda: cluster.get_status().get("margin") == 2)

    emptied = ALL_REPLICAS[:4 if IS_CONTROL else 5]
    cluster.stop_replicas(emptied, signal.SIGKILL)
    cluster.delete_data(emptied)
    cluster.start_replicas(emptied)
    cluster.wait_for_learners(len(emptied))
    cluster.run_command("recover", "--timeout", "30s")
    cluster.init_replica(8)
    cluster.start_replicas([8])
    cluster.run_command("member", "add", "r8/member.toml", "--timeout", "30s")
    log_step("the recovered cluster has committed the addition of r8")

    def is_healthy() -> bool:
        status = cluster.get_status()
        return len(status["replicas"]) == 8 and status.get("margin") == 2

    if poll_until(is_healthy, 75, 1):  # A log counts as lost after 60 s.
        return False, "all eight members hold the retained log"
    print(cluster.run_command("status", check=False).stdout)
    print(format_output(cluster.run_command("replica", "safe-to-stop", "r1", check=False)))
    readiness_codes = [fetch_url(f"http://127.0.0.1:{7760 + number}/readyz")[0] for number in ALL_REPLICAS]
    return True, f"75 s after the recovery the margin is {cluster.get_status().get('margin')}, r8 is pending, and /readyz gives {readiness_codes}"


run_scenario(check_backfill_after_recovery)
