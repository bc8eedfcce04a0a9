"""Shared code of the history-* scripts: a cluster whose replicas reach each other through a proxy that delays their messages."""
import json
import os
import subprocess
from pathlib import Path

import loop_lib

LISTEN_PORT_OFFSET = 1000


def build_program(cluster, name):
    """Builds history_NAME.go.txt as a command of the checkout, and returns its path."""
    program_path, overlay_path = Path(cluster.directory, name), Path(cluster.directory, "overlay.json")
    overlay_path.write_text(json.dumps({"Replace": {"cmd/history/main.go": str(Path(__file__).resolve().with_name(f"history_{name}.go.txt"))}}))
    subprocess.run(["go", "build", "-buildvcs=false", "-overlay", overlay_path, "-o", program_path, "./cmd/history"],
                   env=dict(os.environ, GOPROXY="off"), check=True)
    return str(program_path)


class ProxiedReplica(loop_lib.Replica):
    """A replica that listens LISTEN_PORT_OFFSET above the port of its address."""

    def __init__(self, *arguments):
        super().__init__(*arguments)
        path = Path(self.config_path)
        path.write_text(path.read_text().replace(self.address, f"127.0.0.1:{self.port + LISTEN_PORT_OFFSET}"))


def start_delayed_cluster(cluster, one_way_delay, *genesis_flags):
    """Starts cluster with one_way_delay, such as "10ms", on each connection to a member's address."""
    cluster.processes.append(subprocess.Popen([build_program(cluster, "proxy"), one_way_delay], env=dict(os.environ, GOMAXPROCS="2")))
    loop_lib.Replica = ProxiedReplica
    cluster.start(*genesis_flags)
