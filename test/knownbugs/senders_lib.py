"""Shared code of the senders-*.py scripts."""
import os
import shutil
import subprocess

from restore_lib import Cluster, Host, poll_until, wait_until


def build_probe(cluster: Cluster) -> None:
    shutil.copy(os.path.join(os.path.dirname(__file__), "senders_probe.go.txt"), cluster.get_path("probe.go"))
    subprocess.run(["go", "build", "-o", cluster.get_path("probe"), cluster.get_path("probe.go")], check=True)


def start_probe(host: Host, process_name: str, initial_health: str = "healthy") -> None:
    """Starts a Go program that registers 10.0.0.1:80 in the service web, with the name of host as the instance."""
    cluster = host.cluster
    cluster.start_process(process_name, host.get_path("septet.toml"), "web", host.name, "10.0.0.1:80", initial_health, program=cluster.get_path("probe"))
    wait_until(f"process {process_name} has registered", lambda: "registered" in cluster.read_log(process_name))


def start_observer(cluster: Cluster) -> Host:
    """Returns a host whose agent answers DNS queries and registers 10.0.0.9:80 in the service web."""
    observer = cluster.join_host("observer")
    observer.write_config({"web": "10.0.0.9:80"})
    observer.start_agent()
    return observer


def check_endpoint_after_exit(observer: Host, exiting_names: list[str], surviving_name: str) -> tuple[bool, str]:
    """Stops the processes in exiting_names, and returns (is_bug, summary). It is a bug if 10.0.0.1 then leaves the service web."""
    wait_until("web has both addresses", lambda: observer.resolve_service("web") == ["10.0.0.1", "10.0.0.9"])
    observer.cluster.stop_processes(exiting_names)
    if not poll_until(lambda: observer.resolve_service("web") == ["10.0.0.9"], 45):
        return False, f"web resolves to {observer.resolve_service('web')}"
    has_returned = poll_until(lambda: "10.0.0.1" in (observer.resolve_service("web") or []), 20)
    is_running = observer.cluster.processes[surviving_name].poll() is None
    return True, f"the endpoint has left DNS; process {surviving_name} runs: {is_running}; the endpoint returned within 20 s: {has_returned}"
