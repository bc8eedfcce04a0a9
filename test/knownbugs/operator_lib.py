"""Shared code of the operator-*.py scripts, on top of the cluster of restore_lib.py."""
import http.server
import json
import subprocess
import threading
from typing import Any

from restore_lib import Cluster, Host, fetch_url, format_output, log_step, wait_until

LOG_ADDRESS = "127.0.0.1:7721"
LOST_RECEIPT = "lost/receipt.tlog-proof"
SHORT_RETENTION_FLAGS = ("--cert-lifetime", "20s", "--max-clock-skew", "4s", "--retention", "20s")


def run_logged_command(cluster: Cluster, *arguments: object, machine: str = "admin") -> subprocess.CompletedProcess[str]:
    """Runs one command, prints its exit code and output, and does not raise on a failure."""
    result: subprocess.CompletedProcess[str] = cluster.run_command(*arguments, machine=machine, check=False)
    log_step(f"septet {' '.join(map(str, arguments))} exited with {result.returncode}: {format_output(result, 500)}")
    return result


def parse_events(result: subprocess.CompletedProcess[str], name: str) -> list[dict[str, Any]]:
    """Returns the events with the given name in the output of `audit --json`."""
    return [event for event in map(json.loads, result.stdout.splitlines()) if event["event"] == name]


def get_first_index() -> int:
    return int(fetch_url(f"http://{LOG_ADDRESS}/first-index")[1])


def wait_until_pruned(index: int) -> None:
    wait_until(f"r1 has pruned the entry at index {index}", lambda: get_first_index() > index, 120)


def lose_certificate(cluster: Cluster, host: Host) -> int:
    """Issues the certificate of LOST_RECEIPT, drops it by a recovery from an earlier mirror, and returns its index.

    The mirror in the directory "dropped-mirror" keeps the dropped branch, which is longer than the recovered log.
    """
    cluster.update_mirror()
    index: int = host.issue_certificate("lost")
    cluster.append_entries(host, 60)
    cluster.update_mirror("dropped-mirror")
    cluster.restore_replicas()
    cluster.recover_cluster("--accept-loss", "--receipt", LOST_RECEIPT)
    wait_until("r1 serves the record of the recovery", lambda: len(fetch_url(f"http://{LOG_ADDRESS}/recoveries")[1]) > 100)
    return index


def start_log_proxy(failing_path: str | None) -> str:
    """Starts a proxy before r1's log listener that answers the first request for failing_path with 503, and returns its address."""
    failing_paths = {failing_path}

    class ProxyHandler(http.server.BaseHTTPRequestHandler):
        def do_GET(self) -> None:
            status, body = (503, b"") if self.path in failing_paths else fetch_url(f"http://{LOG_ADDRESS}{self.path}")
            failing_paths.discard(self.path)
            self.send_response(status or 502)
            self.send_header("Content-Length", str(len(body)))
            self.end_headers()
            self.wfile.write(body)

        def log_message(self, format: str, *arguments: Any) -> None:
            pass

    proxy = http.server.ThreadingHTTPServer(("127.0.0.1", 0), ProxyHandler)
    threading.Thread(target=proxy.serve_forever, daemon=True).start()
    return f"127.0.0.1:{proxy.server_port}"
