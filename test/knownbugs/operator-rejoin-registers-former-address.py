"""After a new join, one unusable new service makes a running agent register the former address of another service.

With --control the new service's reload command exists.
"""
from restore_lib import IS_CONTROL, Cluster, poll_until, run_scenario, wait_until


def check_address(cluster: Cluster) -> tuple[bool, str]:
    cluster.create_cluster()
    host = cluster.join_host("h1")
    host.write_config({"web": "10.0.0.1:1"})
    host.start_agent()
    wait_until("web is registered", lambda: host.resolve_service("web"))
    cluster.run_command("host", "revoke", "h1")
    wait_until("web is withdrawn", lambda: not host.resolve_service("web"))
    cluster.run_command("token", "create", "all", "--out", "new.token")
    host.write_config({"web": "10.0.0.2:1", "added": None})
    with open(host.get_path("septet.toml"), "a") as file:
        file.write(f'files.reload_command = ["{"true" if IS_CONTROL else "not-installed-yet"}"]\n')
    cluster.join_host("h1", "new.token")
    wait_until("web is registered again", lambda: host.resolve_service("web"))
    poll_until(lambda: host.resolve_service("web") == ["10.0.0.2"], 15)
    addresses = wait_until("web resolves", lambda: host.resolve_service("web"))
    return addresses != ["10.0.0.2"], f"web resolves to {addresses}, and the configuration has 10.0.0.2"


run_scenario(check_address)
