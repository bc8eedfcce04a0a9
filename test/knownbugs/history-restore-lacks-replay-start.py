"""After the retention was lowered and raised again, no member that is restored from a mirror of a pruned log holds the retained log.

The mirror has every entry from its first snapshot on. With --control the retention is not lowered after the mirror's first run.
"""
import subprocess
import time

from restore_lib import ALL_REPLICAS, IS_CONTROL, PROGRAM, Cluster, fetch_url, poll_until, run_scenario, wait_until

RETENTION, SNAPSHOT_PERIOD, SHORT_RETENTION = 160, 20, 10


def get_first_index(number: int) -> int:
    return int(fetch_url(f"http://127.0.0.1:{7720 + number}/first-index")[1])


def append_until_snapshot(cluster: Cluster) -> None:
    subprocess.run([PROGRAM + "-fleet", "storm", "--instances", "600", "--hosts", "2"], env=cluster.build_environment("admin"), capture_output=True, check=True)
    time.sleep(SNAPSHOT_PERIOD + SHORT_RETENTION + 2)


def prune_once(cluster: Cluster, min_first_index: int) -> None:
    cluster.run_command("parameters", "set", "--retention", f"{SHORT_RETENTION}s")
    wait_until("every member has pruned", lambda: all(get_first_index(number) >= min_first_index for number in ALL_REPLICAS))
    cluster.run_command("parameters", "set", "--retention", f"{RETENTION}s")


def check_restored_members(cluster: Cluster) -> tuple[bool, str]:
    cluster.create_cluster("--cert-lifetime", f"{SHORT_RETENTION}s", "--max-clock-skew", "2s", "--retention", f"{RETENTION}s")
    append_until_snapshot(cluster)
    prune_once(cluster, 512)
    cluster.update_mirror()
    append_until_snapshot(cluster)
    cluster.update_mirror()
    if not IS_CONTROL:
        prune_once(cluster, 1024)
    wait_until("the margin is 2", lambda: cluster.get_status().get("margin") == 2)
    time.sleep(2)
    cluster.update_mirror()
    cluster.restore_replicas()
    cluster.recover_cluster("--accept-loss")
    if poll_until(lambda: cluster.get_status().get("margin") == 2, 40, 1):
        return False, "all restored members hold the retained log"
    print(cluster.run_command("status", check=False).stdout)
    readiness_codes = [fetch_url(f"http://127.0.0.1:{7760 + number}/readyz")[0] for number in ALL_REPLICAS]
    return True, f"40 s after the recovery the margin is {cluster.get_status().get('margin')}, and /readyz gives {readiness_codes}"


run_scenario(check_restored_members)
