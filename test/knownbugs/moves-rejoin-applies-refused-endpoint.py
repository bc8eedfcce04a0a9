"""After a new join, a running agent applies the address and health check of a service whose change a reload has refused.

With --control the refused change is reverted in the file before the join.
"""
import signal
import socket

from restore_lib import IS_CONTROL, Cluster, Host, poll_until, run_scenario, wait_until

ACCEPTED_PORT, REFUSED_PORT = 8001, 8002


def write_service(host: Host, port: int, reload_command: str) -> None:
    host.write_config({"web": f"10.0.0.1:{port}"})
    with open(host.get_path("septet.toml"), "a") as file:
        file.write(f'files.reload_command = ["{reload_command}"]\nhealth.tcp = "127.0.0.1:{port}"\nhealth.interval = "1s"\n')


def check_endpoint(cluster: Cluster) -> tuple[bool, str]:
    cluster.create_cluster()
    host = cluster.join_host("h1")
    with socket.create_server(("127.0.0.1", ACCEPTED_PORT), backlog=1024):
        write_service(host, ACCEPTED_PORT, "true")
        host.start_agent()
        write_service(host, REFUSED_PORT, "not-installed-yet")
        host.signal_agent(signal.SIGHUP)
        wait_until("the reload is refused", lambda: b"not-installed-yet" in host.get_readiness()[1])
        wait_until("web is registered", lambda: host.resolve_service("web"))
        cluster.run_command("host", "revoke", "h1")
        wait_until("web is withdrawn", lambda: not host.resolve_service("web"))
        if IS_CONTROL:
            write_service(host, ACCEPTED_PORT, "true")
        cluster.run_command("token", "create", "all", "--out", "new.token")
        cluster.join_host("h1", "new.token")
        wait_until("the agent uses the new key", lambda: cluster.read_log("h1").count("agent started") > 1)
        wait_until("the agent serves lookups", lambda: host.resolve_service("web") is not None)
        addresses = poll_until(lambda: host.resolve_service("web"), 20)
    return not addresses, f"web resolves to {addresses}, expected the endpoint of the accepted configuration, whose server is running"


run_scenario(check_endpoint)
