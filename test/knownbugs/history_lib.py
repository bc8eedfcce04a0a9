"""Shared code of the history-*.py scripts, which use the cluster of restore_lib."""
import json
import subprocess
from pathlib import Path

from restore_lib import Cluster, HarnessError


class Probe:
    """A Go program with one client, which has the host key of machine."""

    def __init__(self, cluster: Cluster, machine: str) -> None:
        program, overlay_path = cluster.get_path("probe"), cluster.get_path("overlay.json")
        Path(overlay_path).write_text(json.dumps({"Replace": {"cmd/history-probe/main.go": str(Path(__file__).with_name("history_probe.go.txt"))}}))
        subprocess.run(["go", "build", "-buildvcs=false", "-overlay", overlay_path, "-o", program, "./cmd/history-probe"], check=True)
        self.process = subprocess.Popen([program], env=cluster.build_environment(machine), stdin=subprocess.PIPE, stdout=subprocess.PIPE, text=True)
        cluster.processes["probe"] = self.process

    def start_call(self, line: str) -> None:
        print(line, file=self.process.stdin, flush=True)

    def wait_for_success(self) -> None:
        if (result := self.process.stdout.readline().strip()) != "<nil>":
            raise HarnessError(f"a call has failed: {result}")

    def run_call(self, line: str) -> None:
        self.start_call(line)
        self.wait_for_success()


def list_instances(cluster: Cluster) -> list[str]:
    """Returns the instances in a fresh lookup of the service web."""
    return [endpoint["instance"] for endpoint in cluster.run_json("name", "lookup", "web")["endpoints"]]
