"""After the retention was lowered and raised, restored replicas fetch an earlier snapshot that is no replay start, and leave the margin.

Replica r7 is down while the others prune further, so it has the earlier snapshot. With --control it prunes as far as they do.
"""
# Timing-dependent.
import subprocess
import time

from restore_lib import IS_CONTROL, PROGRAM, Cluster, fetch_url, poll_until, run_scenario, wait_until

SNAPSHOT_PERIOD = 20
RESTORED_REPLICAS, STOPPED_REPLICA = (1, 2), 7


def get_first_index(number: int) -> int:
    return int(fetch_url(f"http://127.0.0.1:{7720 + number}/first-index")[1])


def append_bundles(cluster: Cluster) -> None:
    subprocess.run([PROGRAM + "-fleet", "storm", "--instances", "600", "--hosts", "2"], env=cluster.build_environment("admin"), capture_output=True, check=True)


def check_margin(cluster: Cluster) -> tuple[bool, str]:
    cluster.create_cluster("--cert-lifetime", "20s", "--max-clock-skew", "4s", "--retention", f"{8 * SNAPSHOT_PERIOD}s")
    for _ in range(2):
        append_bundles(cluster)
        time.sleep(SNAPSHOT_PERIOD + 2)
    append_bundles(cluster)
    cluster.run_command("parameters", "set", "--retention", "20s")
    wait_until("r1 to r3 have pruned behind the first snapshot", lambda: min(map(get_first_index, (1, 2, 3))) > 0)
    cluster.update_mirror()
    wait_until(f"r{STOPPED_REPLICA} has pruned behind the second snapshot", lambda: get_first_index(STOPPED_REPLICA) > 1000)
    if not IS_CONTROL:
        cluster.stop_replicas([STOPPED_REPLICA])
    wait_until("r1 has pruned behind a snapshot with the lowered retention", lambda: get_first_index(1) > 1700)
    time.sleep(4)
    cluster.stop_replicas([STOPPED_REPLICA])
    cluster.run_command("parameters", "set", "--retention", "90d")
    cluster.update_mirror()
    cluster.start_replicas([STOPPED_REPLICA])
    wait_until("the margin is 2", lambda: cluster.get_status().get("margin") == 2)

    cluster.stop_replicas(RESTORED_REPLICAS)
    cluster.delete_data(RESTORED_REPLICAS)
    for number in RESTORED_REPLICAS:
        cluster.run_command("log", "restore", f"r{number}/data", "--log", cluster.get_path("mirror"))
    cluster.start_replicas(RESTORED_REPLICAS)
    cluster.wait_until_serving()
    time.sleep(10)
    poll_until(lambda: cluster.get_status().get("margin") == 2, 25)
    print(cluster.run_command("status", check=False).stdout)
    margin = cluster.wait_until_serving()["margin"]
    fetched_count = sum("stored a peer's snapshot" in cluster.read_log(f"r{number}") for number in RESTORED_REPLICAS)
    return margin < 2, f"the margin is {margin}, expected 2; {fetched_count} restored replicas have stored a peer's snapshot"


run_scenario(check_margin)
