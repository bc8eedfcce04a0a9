"""After a 10 s stall of a 4 kB/s link, an agent that allows stale names and gets queries for uncached ones does not become fresh again.

With --control it gets the same queries and does not allow stale names.
"""
# Timing-dependent.
import concurrent.futures
import time

from hosts_lib import SERVE_STALE_SETTING, Link, query_name, register_services, start_agent
from restore_lib import IS_CONTROL, Cluster, HarnessError, run_scenario

# In seconds from the first query. Each second has two queries for uncached names.
STALL_START, STALL_END, DURATION = 10, 20, 70


def check_recovery(cluster: Cluster) -> tuple[bool, str]:
    cluster.create_cluster()
    register_services(cluster.join_host("writer"), 2 * DURATION)
    host = cluster.join_host("h1")
    link = Link()
    start_agent(host, "" if IS_CONTROL else SERVE_STALE_SETTING)
    link.round_trip_time, link.bytes_per_second = 0.1, 4000
    futures = []
    with concurrent.futures.ThreadPoolExecutor(16) as executor:
        for index in range(2 * DURATION):
            link.is_stalled = STALL_START <= index / 2 < STALL_END
            futures.append(executor.submit(query_name, host, f"s{index}.svc"))
            time.sleep(0.5)
    results = [future.result()[0] for future in futures]
    if set(results[:STALL_START]) != {"fresh"}:
        raise HarnessError(f"the results before the stall are {results[:STALL_START]}, expected only fresh ones")
    later_results = results[2 * STALL_END:]
    if "fresh" in later_results:
        return False, f"answers are fresh {later_results.index('fresh') / 2} s after the stall"
    return True, f"no answer is fresh within {DURATION - STALL_END} s after the stall, and {later_results.count('SERVFAIL')} of {len(later_results)} queries get SERVFAIL"


run_scenario(check_recovery)
