"""A large service has 16 local endpoints, of which 7 refuse connections, and 33 remote ones that the client cannot reach.

Every Dial must succeed, since any 8 local endpoints include one that accepts. With --control the remote endpoints are not registered.
"""
import socket
import subprocess

from restore_lib import IS_CONTROL, Cluster, HarnessError, run_scenario
from standby_lib import build_probe


def check_dials(cluster: Cluster) -> tuple[bool, str]:
    probe = build_probe(cluster)
    subprocess.run(["ip", "route", "add", "local", "10.1.0.0/16", "dev", "lo"], check=True)
    cluster.create_cluster()
    host = cluster.join_host("local")
    cluster.run_command("host", "join", "--token", "all.token", "--name", "remote", "--datacenter", "site2", machine="remote")
    for machine, prefix, endpoint_count in (("local", "10.1.0", 16), ("remote", "10.2.0", 0 if IS_CONTROL else 33)):
        for number in range(1, endpoint_count + 1):
            cluster.run_command("name", "register", "web", "--instance", f"{machine}{number}", "--address", f"{prefix}.{number}:80", machine=machine)
    listeners = [socket.create_server((f"10.1.0.{number}", 80), backlog=4096) for number in range(1, 10)]
    result = host.run_command("dial", "web", program=probe)
    failure_count = int(result.stdout)
    if failure_count and "connection refused" not in result.stderr:
        raise HarnessError(f"Dial failed with {result.stderr!r}, expected a refused connection")
    return failure_count > 0, f"{failure_count} of 2000 dials failed with {len(listeners)} of 16 local endpoints listening; {result.stderr}"


run_scenario(check_dials)
