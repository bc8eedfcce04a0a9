"""During an outage a cached name needs no replica, and an unhealthy instance keeps its own name (docs/names.md; N10, N11, N12).

An agent has resolved web.svc and the name of the unhealthy instance w1. The quorum is lost, and the only replica is one change behind.
After one query for another, uncached name, w1.web.svc gives SERVFAIL. Control: that query is omitted.
"""
import signal
import time

import names_lib as lib

QUERY_COUNT = 10


def check_cached_name(cluster: lib.Cluster) -> tuple[bool, str]:
    cluster.start_dev()
    cluster.register_endpoints([("web", "other", "10.0.0.9:80"), ("database", "d1", "10.0.1.1:80")])
    server_host, client_host = cluster.join_host("h1"), cluster.join_host("h2")
    server_host.write_config(lib.format_service("web", "w1", "10.0.0.1:80", lib.FAILING_HEALTH_CHECK))
    client_host.write_config("serve_stale_until = 2100-01-01T00:00:00Z\n")
    server_host.start_agent()
    client_host.start_agent()

    def wait_for_address(name: str, address: str) -> None:
        lib.wait_until(lambda: lib.list_addresses(name, port=client_host.dns_port) == [address], 30, f"address {address} of {name}")
    wait_for_address("web.svc", "10.0.0.9")
    wait_for_address("w1.web.svc", "10.0.0.1")
    time.sleep(2)
    cluster.stop_replica("r7")
    cluster.register_endpoints([("late", "l1", "10.0.2.1:80")])
    wait_for_address("late.svc", "10.0.2.1")
    for number in range(1, 7):
        cluster.stop_replica(f"r{number}", signal.SIGKILL)
    cluster.start_replica("r7")
    time.sleep(8)
    wait_for_address("w1.web.svc", "10.0.0.1")
    if not lib.IS_CONTROL:
        wait_for_address("database.svc", "10.0.1.1")
    responses = []
    for _ in range(QUERY_COUNT):
        responses.append(lib.query_dns("w1.web.svc", port=client_host.dns_port, timeout=10))
        time.sleep(1)
    print(responses[-1])
    rcodes = [lib.get_rcode(response) for response in responses if response is None or not response.answer]
    return bool(rcodes), f"{len(rcodes)} of {QUERY_COUNT} stale queries for the cached w1.web.svc had no address: {sorted(set(rcodes))}"


lib.run_check(check_cached_name)
