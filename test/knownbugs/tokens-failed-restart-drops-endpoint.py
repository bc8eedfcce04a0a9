"""A Go program of 17dd522 runs under state version 3. Its overlapping upgrade fails: the new process registers and exits.

The endpoint must stay in DNS, since the old process has registered it and sends heartbeats. With --control the old process is of this checkout.
"""
import os
import shutil
import subprocess
import time

from restore_lib import IS_CONTROL, Cluster, Host, poll_until, run_scenario, wait_until


def start_probe(cluster: Cluster, host: Host, name: str, source_directory: str) -> None:
    program = cluster.get_path(f"{name}-probe")
    subprocess.run(["go", "build", "-trimpath", "-o", program, cluster.get_path("probe.go")], cwd=source_directory, check=True)
    cluster.start_process(name, host.get_path("septet.toml"), "web", "a", "10.0.0.1:80", program=program)
    wait_until(f"process {name} has registered", lambda: "registered" in cluster.read_log(name))


def check_live_endpoint(cluster: Cluster) -> tuple[bool, str]:
    shutil.copy(os.path.join(os.path.dirname(__file__), "tokens_probe.go.txt"), cluster.get_path("probe.go"))
    cluster.create_cluster(program=cluster.build_previous_release("17dd522"))
    cluster.upgrade_replicas()
    host, observer = cluster.join_host("h1"), cluster.join_host("observer")
    observer.write_config({"web": "10.0.0.9:80"})
    observer.start_agent()
    cluster.run_command("parameters", "set", "--state-version", 3)
    start_probe(cluster, host, "old", "." if IS_CONTROL else cluster.get_path("previous-source"))
    start_probe(cluster, host, "new", ".")
    wait_until("web has both addresses", lambda: observer.resolve_service("web") == ["10.0.0.1", "10.0.0.9"])
    cluster.stop_processes(["new"])
    if not poll_until(lambda: observer.resolve_service("web") == ["10.0.0.9"], 50):
        return False, f"web resolves to {observer.resolve_service('web')}"
    has_returned = poll_until(lambda: "10.0.0.1" in (observer.resolve_service("web") or []), 20)
    return True, f"the endpoint has left DNS; its process runs: {cluster.processes['old'].poll() is None}; it returned within 20 s: {has_returned}"


run_scenario(check_live_endpoint)
