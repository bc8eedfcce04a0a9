"""Shared code of the watches-*.py scripts."""
import json
import os
import shutil
import subprocess
from typing import Any

from restore_lib import Cluster


def format_query(service: str, **fields: Any) -> str:
    return json.dumps({"Service": service, **fields}, separators=(",", ":"))


class Probe:
    """A process of watches_probe.go.txt with the host key of host."""

    def __init__(self, cluster: Cluster, host: str) -> None:
        program = cluster.get_path("probe")
        if not os.path.exists(program):
            shutil.copy(os.path.join(os.path.dirname(__file__), "watches_probe.go.txt"), program + ".go")
            subprocess.run(["go", "build", "-o", program, program + ".go"], check=True)
        self.process = subprocess.Popen([program], env=cluster.build_environment(host), stdin=subprocess.PIPE, stdout=subprocess.PIPE, text=True)
        cluster.processes[f"probe-{self.process.pid}"] = self.process

    def run_command(self, *arguments: str) -> Any:
        print(*arguments, file=self.process.stdin, flush=True)
        return json.loads(self.process.stdout.readline())
