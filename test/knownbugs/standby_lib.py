"""Shared code of the standby-*.py scripts, on top of restore_lib."""
import os
import shutil
import subprocess

from restore_lib import Cluster, Host, wait_until


def build_probe(cluster: Cluster) -> str:
    """Builds standby_probe.go.txt against the module in the working directory, and returns the program's path."""
    shutil.copy(os.path.join(os.path.dirname(__file__), "standby_probe.go.txt"), cluster.get_path("probe.go"))
    subprocess.run(["go", "build", "-o", cluster.get_path("probe"), cluster.get_path("probe.go")], check=True)
    return cluster.get_path("probe")


def start_program(host: Host, process_name: str, *arguments: str) -> None:
    """Starts "probe register" with arguments, and waits for its certificate."""
    cluster = host.cluster
    cluster.start_process(process_name, "register", *arguments, machine=host.name, program=cluster.get_path("probe"))
    wait_until(f"process {process_name} has registered", lambda: "registered" in cluster.read_log(process_name))
