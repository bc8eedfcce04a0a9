"""A service's reload command is uninstalled. Then its host is revoked, gets another address and joins again while the agent runs.

The former address must not return to DNS. With --control the reload command stays installed.
"""
import os
import time

from restore_lib import IS_CONTROL, Cluster, Host, poll_until, run_scenario, wait_until

FORMER_ADDRESS, CURRENT_ADDRESS = "10.0.0.1", "10.0.0.2"


def write_service(host: Host, address: str) -> None:
    host.write_config({"web": f"{address}:80"})
    with open(host.get_path("septet.toml"), "a") as file:
        file.write(f'files.reload_command = ["{host.get_path("reload")}"]\n')


def check_address(cluster: Cluster) -> tuple[bool, str]:
    cluster.create_cluster()
    host = cluster.join_host("h1")
    os.symlink("/bin/true", host.get_path("reload"))
    write_service(host, FORMER_ADDRESS)
    host.start_agent()
    wait_until("web is registered", lambda: host.resolve_service("web"))
    if not IS_CONTROL:
        os.remove(host.get_path("reload"))
    cluster.run_command("host", "revoke", "h1")
    wait_until("web is withdrawn", lambda: not host.resolve_service("web"))
    write_service(host, CURRENT_ADDRESS)
    cluster.run_command("token", "create", "all", "--out", "new.token")
    cluster.join_host("h1", "new.token")
    wait_until("the agent uses the new key", lambda: cluster.read_log("h1").count("agent started") > 1, 30)
    poll_until(lambda: host.resolve_service("web"), 20)
    time.sleep(5)
    addresses = host.resolve_service("web")
    return FORMER_ADDRESS in (addresses or []), f"web resolves to {addresses}, expected {CURRENT_ADDRESS} or no address"


run_scenario(check_address)
