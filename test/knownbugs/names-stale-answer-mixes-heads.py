"""A stale answer must hold under some quorum-signed head, and an unhealthy instance keeps its own name (N2, N10, N11).

r7 is down while w1 becomes unhealthy, and is later the only replica. The name of w1 resolves under both heads.
Control: the agent has not cached web.svc before the outage.
"""
import signal
import socket
import time

import names_lib as lib


def check_stale_answer(cluster: lib.Cluster) -> tuple[bool, str]:
    cluster.start_dev()
    cluster.register_endpoints([("web", "other", "10.0.0.9:80")])
    listener = socket.create_server(("127.0.0.1", 7999))
    server_host, client_host = cluster.join_host("h1"), cluster.join_host("h2")
    server_host.write_config(lib.format_service("web", "w1", "10.0.0.1:80", lib.FAILING_HEALTH_CHECK))
    client_host.write_config("serve_stale_until = 2100-01-01T00:00:00Z\n")
    server_host.start_agent()
    client_host.start_agent()
    lib.wait_until(lambda: lib.list_addresses("web.svc") == ["10.0.0.1", "10.0.0.9"], 30, "both endpoints")
    time.sleep(1)
    cluster.stop_replica("r7")
    listener.close()
    lib.wait_until(lambda: lib.list_addresses("web.svc") == ["10.0.0.9"], 30, "the withdrawal of w1")
    lib.require(lib.list_addresses("w1.web.svc") == ["10.0.0.1"], "the unhealthy instance lacks its own name")
    if not lib.IS_CONTROL:
        lib.wait_until(lambda: lib.list_addresses("web.svc", port=client_host.dns_port) == ["10.0.0.9"], 30, "web.svc on h2")
    time.sleep(2)
    for number in range(1, 7):
        cluster.stop_replica(f"r{number}", signal.SIGKILL)
    cluster.start_replica("r7")
    time.sleep(6)
    responses = [lib.query_dns("w1.web.svc", port=client_host.dns_port, timeout=10) for _ in range(3)]
    print(*responses, sep="\n")
    rcodes = list(map(lib.get_rcode, responses))
    return "NXDOMAIN" in rcodes, f"w1.web.svc, which resolves under every head since its registration, gave {rcodes}"


lib.run_check(check_stale_answer)
