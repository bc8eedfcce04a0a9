"""Without any replica, a stale lookup of an uncached name must be refused promptly (N3).

A lagging replica has served stale names during an outage, and then stops answering. Uncached names are queried five times a second.
Control: that replica keeps answering.
"""
import concurrent.futures
import os
import signal
import time

import names_lib as lib

STUB_TIMEOUT, QUERY_COUNT = 5, 100


def check_refusals(cluster: lib.Cluster) -> tuple[bool, str]:
    cluster.start_dev()
    cluster.register_endpoints([("first", "a", "10.0.0.1:443")])
    host = cluster.join_host("h1")
    host.write_config("serve_stale_until = 2100-01-01T00:00:00Z\n")
    host.start_agent()
    cluster.stop_replica("r7")
    cluster.register_endpoints([("late", "a", "10.0.1.1:443")] + [(f"service{index}", "a", "10.0.1.2:443") for index in range(QUERY_COUNT)])
    lib.wait_until(lambda: lib.list_addresses("late.svc", port=host.dns_port), 30, "the late name")
    time.sleep(2)
    for number in range(1, 7):
        cluster.stop_replica(f"r{number}", signal.SIGKILL)
    cluster.start_replica("r7")
    time.sleep(6)
    lib.wait_until(lambda: lib.list_addresses("first.svc", port=host.dns_port), 20, "a stale answer from r7")
    if not lib.IS_CONTROL:
        os.kill(cluster.processes[-1].pid, signal.SIGSTOP)

    def measure_query(index: int) -> tuple[float, str]:
        time.sleep(index / 5)
        started_at = time.monotonic()
        response = lib.query_dns(f"service{index}.svc", port=host.dns_port, timeout=20)
        return round(time.monotonic() - started_at, 1), lib.get_rcode(response)
    with concurrent.futures.ThreadPoolExecutor(QUERY_COUNT) as executor:
        results = list(executor.map(measure_query, range(QUERY_COUNT)))
    print(results)
    late_count = sum(delay > STUB_TIMEOUT for delay, _ in results)
    return late_count > 0, f"{late_count} of {QUERY_COUNT} queries had no response within {STUB_TIMEOUT} s; the slowest was {max(results)}"


lib.run_check(check_refusals)
