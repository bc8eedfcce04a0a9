"""An instance moves from the agent to a Go program: the agent restarts without the service, and the program registers the same address and dies.

The endpoint must leave its service within 30 s. With --control the agent has had another address for that instance.
"""
import signal

from restore_lib import IS_CONTROL, Cluster, poll_until, run_scenario, wait_until
from standby_lib import build_probe, start_program


def check_dead_endpoint(cluster: Cluster) -> tuple[bool, str]:
    build_probe(cluster)
    cluster.create_cluster()
    host, observer = cluster.join_host("h1"), cluster.join_host("observer")
    observer.write_config({"web": "10.0.0.9:80"})
    observer.start_agent()
    host.write_config({"web": "10.0.0.1:81" if IS_CONTROL else "10.0.0.1:80", "db": "10.0.0.1:5432"})
    host.start_agent()
    host.stop_agent()
    host.write_config({"db": "10.0.0.1:5432"})
    host.start_agent()
    start_program(host, "program", host.name, "10.0.0.1:80")
    wait_until("web has both addresses", lambda: observer.resolve_service("web") == ["10.0.0.1", "10.0.0.9"])
    cluster.stop_processes(["program"], signal.SIGKILL)
    has_left = poll_until(lambda: observer.resolve_service("web") == ["10.0.0.9"], 50)
    return not has_left, f"web resolves to {observer.resolve_service('web')}, expected only 10.0.0.9"


run_scenario(check_dead_endpoint)
