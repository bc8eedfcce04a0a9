"""Shared code of the senders-*.py scripts."""
import os
import shutil
import signal
import subprocess

from restore_lib import Cluster, Host


def change_sender_id(host: Host) -> None:
    """Gives the state directory of a stopped agent another inode, which changes its sender ID as a reboot does."""
    shutil.copytree(host.get_path("state"), host.get_path("state.new"))
    shutil.rmtree(host.get_path("state"))
    os.rename(host.get_path("state.new"), host.get_path("state"))


def restart_agent(host: Host, is_reboot: bool, wait: bool = True) -> None:
    host.stop_agent(signal.SIGTERM)
    if is_reboot:
        change_sender_id(host)
    host.start_agent(wait=wait)


def start_observer(cluster: Cluster) -> Host:
    """Returns a host whose agent has no endpoints and answers DNS queries."""
    observer = cluster.join_host("observer")
    observer.write_config({})
    observer.start_agent()
    return observer


def build_probe(cluster: Cluster) -> str:
    shutil.copy(os.path.join(os.path.dirname(__file__), "senders_probe.go.txt"), cluster.get_path("probe.go"))
    subprocess.run(["go", "build", "-o", cluster.get_path("probe"), cluster.get_path("probe.go")], check=True)
    return cluster.get_path("probe")
