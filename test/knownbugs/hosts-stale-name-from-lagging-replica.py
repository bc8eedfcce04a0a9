"""Under serve_stale_until, an agent that lacks a name must get it from any one replica (N11, N12).

r7 is down during one change of another name, and is later the only replica. Control: r7 stops after that change.
"""
import signal
import time

import connectors_lib as lib


def check(cluster: lib.Cluster) -> tuple[bool, str]:
    cluster.start_dev()
    cluster.register_endpoints([(f"service{index}", "a", f"10.0.0.{index + 1}:443") for index in range(8)])
    host = cluster.join_host("h1")
    host.write_config("serve_stale_until = 2100-01-01T00:00:00Z\n")
    host.start_agent()
    lib.wait_until_ready(host)
    if not lib.IS_CONTROL:
        cluster.stop_replica("r7")
    cluster.register_endpoints([("late", "a", "10.0.1.1:443")])
    lib.wait_until(lambda: lib.list_addresses("late.svc", port=host.dns_port), 30, "the late name")
    time.sleep(2)
    for number in range(1, 8 if lib.IS_CONTROL else 7):
        cluster.stop_replica(f"r{number}", signal.SIGKILL)
    cluster.start_replica("r7")
    time.sleep(6)
    responses = [lib.query_dns(f"service{index}.svc", port=host.dns_port, timeout=10) for index in range(3)]
    rcodes = list(map(lib.get_rcode, responses))
    print(*responses, sep="\n")
    return rcodes != ["NOERROR"] * 3, f"with r7 as the only replica, three uncached names that it holds gave {rcodes}"


lib.run_check(check)
