"""A registration without Address keeps the host's former IP address, with a passing check, after the agent has restarted with another.

The control keeps the address.
"""
import json
import socket
import subprocess
import time

from consul_lib import call_consul, join_consul_host, register_service, start_consul_agent, stop_agent
from hosts_lib import wait_for_addresses
from names_lib import IS_CONTROL, Cluster, list_addresses, run_check

FIRST_ADDRESS = "10.1.0.7"
SECOND_ADDRESS = FIRST_ADDRESS if IS_CONTROL else "10.1.0.8"


def set_host_address(address: str) -> None:
    """Make address the source of the route to the replicas, in the script's network namespace."""
    subprocess.run(["ip", "address", "replace", f"{address}/32", "dev", "lo"], check=True)
    subprocess.run(["ip", "route", "replace", "local", "127.0.0.1", "dev", "lo", "table", "local", "src", address], check=True)


def check(cluster: Cluster) -> tuple[bool, str]:
    set_host_address(FIRST_ADDRESS)
    cluster.start_dev()
    host = join_consul_host(cluster, "h1")
    start_consul_agent(host)
    with socket.create_server(("", 9000), backlog=1000):
        register_service(host, {"Name": "web", "Port": 9000, "Check": {"TCP": "127.0.0.1:9000", "Interval": "1s"}})
        wait_for_addresses("web.svc", [FIRST_ADDRESS])
        stop_agent(host)
        set_host_address(SECOND_ADDRESS)
        start_consul_agent(host)
        register_service(host, {"Name": "probe", "Port": 9001})
        wait_for_addresses("probe.svc", [SECOND_ADDRESS])
        time.sleep(30)
        addresses = list_addresses("web.svc")
        passing = [entry["Service"]["Address"] for entry in json.loads(call_consul(host, "GET", "health/service/web?passing")[1])]
        listed = json.loads(call_consul(host, "GET", "agent/services")[1])["web"]["Address"]
    return addresses != [SECOND_ADDRESS], f"30 s after a restart at {SECOND_ADDRESS}, DNS gives {addresses}, health/service passes {passing}, and agent/services has the Address {listed!r}"


run_check(check)
