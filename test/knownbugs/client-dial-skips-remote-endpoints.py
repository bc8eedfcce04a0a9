"""A service has 16 endpoints in the client's datacenter, which refuse connections, and 33 in another, which accept them.

Dial must connect to a remote one. With --control the other datacenter has 32, so that the service has 48 and a lookup gives all.
"""
import socket
import time

from client_lib import add_service_network, build_probe
from restore_lib import IS_CONTROL, Cluster, run_scenario

LOCAL_COUNT = 16
REMOTE_COUNT = 32 if IS_CONTROL else 33


def check_failover(cluster: Cluster) -> tuple[bool, str]:
    probe = build_probe(cluster)
    add_service_network()
    cluster.create_cluster()
    host = cluster.join_host("local")
    cluster.run_command("host", "join", "--token", "all.token", "--name", "remote", "--datacenter", "site2", machine="remote")
    for machine, endpoint_count, address_format in (("local", LOCAL_COUNT, "10.1.0.{}:8001"), ("remote", REMOTE_COUNT, "10.2.0.{}:8002")):
        for number in range(1, endpoint_count + 1):
            cluster.run_command("name", "register", "web", "--instance", f"{machine}{number}", "--address", address_format.format(number), machine=machine)
    time.sleep(5)
    with socket.create_server(("", 8002)):
        results = [host.run_command("dial-service", "web", program=probe).stdout for _ in range(10)]
    failure_count = sum(not result.startswith("connected") for result in results)
    return failure_count > 0, f"{failure_count} of {len(results)} dials failed with {REMOTE_COUNT} reachable endpoints: {results[-1]}"


run_scenario(check_failover)
