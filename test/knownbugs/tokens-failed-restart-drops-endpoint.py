"""A Go program has run since state version 2. Under version 3 its overlapping restart fails: the new process registers and exits.

The endpoint must stay in DNS, since the old process has registered it and sends heartbeats. With --control the old process starts under version 3.
"""
import os
import shutil
import subprocess
import time

from restore_lib import IS_CONTROL, Cluster, Host, poll_until, run_scenario, wait_until


def start_probe(cluster: Cluster, host: Host, name: str) -> None:
    cluster.start_process(name, host.get_path("septet.toml"), "web", "a", "10.0.0.1:80", program=cluster.get_path("probe"))
    wait_until(f"process {name} has registered", lambda: "registered" in cluster.read_log(name))


def check_live_endpoint(cluster: Cluster) -> tuple[bool, str]:
    shutil.copy(os.path.join(os.path.dirname(__file__), "tokens_probe.go.txt"), cluster.get_path("probe.go"))
    subprocess.run(["go", "build", "-o", cluster.get_path("probe"), cluster.get_path("probe.go")], check=True)
    cluster.create_cluster(program=cluster.build_previous_release("17dd522"))
    cluster.upgrade_replicas()
    host, observer = cluster.join_host("h1"), cluster.join_host("observer")
    observer.write_config({"web": "10.0.0.9:80"})
    observer.start_agent()
    if not IS_CONTROL:
        start_probe(cluster, host, "old")
    cluster.run_command("parameters", "set", "--state-version", 3)
    time.sleep(6)
    if IS_CONTROL:
        start_probe(cluster, host, "old")
    start_probe(cluster, host, "new")
    wait_until("web has both addresses", lambda: observer.resolve_service("web") == ["10.0.0.1", "10.0.0.9"])
    cluster.stop_processes(["new"])
    if not poll_until(lambda: observer.resolve_service("web") == ["10.0.0.9"], 50):
        return False, f"web resolves to {observer.resolve_service('web')}"
    has_returned = poll_until(lambda: "10.0.0.1" in (observer.resolve_service("web") or []), 20)
    return True, f"the endpoint has left DNS; its process runs: {cluster.processes['old'].poll() is None}; it returned within 20 s: {has_returned}"


run_scenario(check_live_endpoint)
