"""After the retention is lowered, replicas download and delete the same snapshot of a peer in a loop.

With --control the retention is the lower one from the genesis on.
"""
# Timing-dependent.
import collections
import re
import time

from restore_lib import ALL_REPLICAS, IS_CONTROL, Cluster, run_scenario

SNAPSHOT_PERIOD = 20
LOWERED_RETENTION = 20
MAX_FETCH_COUNT = 3


def check_fetch_count(cluster: Cluster) -> tuple[bool, str]:
    retention = LOWERED_RETENTION if IS_CONTROL else 8 * SNAPSHOT_PERIOD
    cluster.create_cluster("--cert-lifetime", "20s", "--max-clock-skew", "4s", "--retention", f"{retention}s")
    cluster.stop_replicas()
    for number in ALL_REPLICAS:  # On separate machines the maintenance timers are out of phase too.
        cluster.start_replicas([number])
        time.sleep(0.13)
    cluster.wait_until_serving()
    deadline = time.monotonic() + 2 * SNAPSHOT_PERIOD + 3
    while time.monotonic() < deadline:  # While the log grows, the replicas save their snapshots at different sizes.
        cluster.run_command("group", "set", "filler", "--service", f"s{time.monotonic_ns()}")
    cluster.run_command("parameters", "set", "--retention", f"{LOWERED_RETENTION}s", check=not IS_CONTROL)
    time.sleep(LOWERED_RETENTION + SNAPSHOT_PERIOD)
    fetch_counts = collections.Counter((number, size) for number in ALL_REPLICAS
                                       for size in re.findall(r"stored a peer's snapshot.*size\D+(\d+)", cluster.read_log(f"r{number}")))
    print(f"downloads by replica and snapshot size: {dict(fetch_counts)}")
    fetch_count = max(fetch_counts.values(), default=0)
    return fetch_count > MAX_FETCH_COUNT, f"a replica has downloaded the same snapshot {fetch_count} times, expected at most {MAX_FETCH_COUNT}"


run_scenario(check_fetch_count)
