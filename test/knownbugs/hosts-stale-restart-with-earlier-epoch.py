"""Under serve_stale_until, a restarted agent must get its names from any one replica (N12).

r7 is down during a key rotation of r1, and is later the only replica. Control: r7 stops after the rotation.
"""
import signal
import time

import connectors_lib as lib


def check(cluster: lib.Cluster) -> tuple[bool, str]:
    cluster.start_dev()
    host = cluster.join_host("h1")
    host.write_config("serve_stale_until = 2100-01-01T00:00:00Z\n")
    host.start_agent()
    lib.wait_until_ready(host)
    if not lib.IS_CONTROL:
        cluster.stop_replica("r7")
    cluster.run_septet("member", "rotate", "r1", "--timeout", "30s")
    time.sleep(6)
    cluster.register_endpoints([("late", "a", "10.0.1.1:443")])
    lib.wait_until(lambda: lib.list_addresses("late.svc", port=host.dns_port), 30, "the late name")
    time.sleep(2)
    lib.stop_agent(host)
    for number in range(1, 8 if lib.IS_CONTROL else 7):
        cluster.stop_replica(f"r{number}", signal.SIGKILL)
    cluster.start_replica("r7")
    host.start_agent()
    time.sleep(6)
    responses = [lib.query_dns("hello.svc", port=host.dns_port, timeout=10) for _ in range(3)]
    rcodes = list(map(lib.get_rcode, responses))
    print(*responses, sep="\n")
    return "NOERROR" not in rcodes, f"with r7 as the only replica, the restarted agent gave {rcodes}"


lib.run_check(check)
