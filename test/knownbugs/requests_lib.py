"""Shared code of the requests-* scripts: a development cluster in which the packet filter can identify r7."""
import os
import socket
import subprocess
from pathlib import Path

from client_lib import Cluster

REPLICA_GROUP_ID = 65533


def run_with_identifiable_replica(cluster: Cluster, slug: str, clock_offset: str = "") -> tuple[bool, str]:
    """Runs client_SLUG.go.txt after r7 has restarted with REPLICA_GROUP_ID. A clock_offset applies to all replicas."""
    if [name for _, name in socket.if_nameindex() if name.startswith(("eth", "en"))]:
        raise RuntimeError("the network namespace has an Ethernet interface, expected a private namespace")
    start_cluster = cluster.start
    command = ["septet-fleet", "liar", f"--clock-offset={clock_offset}"] if clock_offset else ["septet", "replica", "run"]

    def start_and_restart_replicas() -> None:
        start_cluster()
        numbers = range(1, 8) if clock_offset else [7]
        cluster.kill_replicas(numbers)
        for number in numbers:
            with open(cluster.work_directory / f"r{number}.log", "ab") as log_file:
                cluster.processes.append(subprocess.Popen(
                    [Path(os.environ["BIN"], command[0]).resolve(), *command[1:], "--config", cluster.directory / f"r{number}/replica.toml"],
                    stdout=log_file, stderr=log_file, start_new_session=True, group=REPLICA_GROUP_ID if number == 7 else None))
        cluster.wait_until_serving()

    cluster.start = start_and_restart_replicas
    return cluster.run_go_program(slug)
