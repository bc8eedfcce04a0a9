"""Shared code of the outcomes-* scripts, which compare the results of calls with the log."""
import json
import os
import subprocess
import urllib.request
from pathlib import Path

from loop_lib import Cluster, Replica


def build_program(cluster: Cluster, name: str) -> str:
    """Builds outcomes_NAME.go.txt as a command of the checkout, and returns its path."""
    program_path, overlay_path = Path(cluster.directory, name), Path(cluster.directory, "overlay.json")
    overlay_path.write_text(json.dumps({"Replace": {"cmd/outcomes/main.go": str(Path(__file__).resolve().with_name(f"outcomes_{name}.go.txt"))}}))
    subprocess.run(["go", "build", "-buildvcs=false", "-overlay", overlay_path, "-o", program_path, "./cmd/outcomes"], env=dict(os.environ, GOPROXY="off"), check=True)
    return str(program_path)


def fetch_entries(replica: Replica) -> bytes:
    """Returns the concatenated entry bundles of replica, whose log must have fewer than 256,000 entries."""
    def fetch_path(path: str) -> bytes:
        with urllib.request.build_opener(urllib.request.ProxyHandler({})).open(f"http://127.0.0.1:{replica.log_port}{path}", timeout=10) as response:
            return response.read()

    size = int(fetch_path("/checkpoint").split(b"\n")[1])
    return b"".join(fetch_path(f"/tile/entries/{index:03d}" + ("" if index < size // 256 else f".p/{size % 256}")) for index in range((size + 255) // 256))
