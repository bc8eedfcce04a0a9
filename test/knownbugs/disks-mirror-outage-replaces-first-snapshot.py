"""A source that goes down during `log mirror` makes the run overwrite snapshot.first, the only start for a replay of the oldest entries.

The source is a proxy before r1 that answers 503 from the request for the oldest hash tile on. With --control it stays up.
"""
import http.server
import threading
import time
from typing import Any

from operator_lib import LOG_ADDRESS, SHORT_RETENTION_FLAGS, get_first_index, run_logged_command, wait_until_pruned
from restore_lib import IS_CONTROL, Cluster, HarnessError, fetch_url, read_file, run_scenario, wait_until


def start_failing_proxy(first_failing_path: str | None) -> str:
    """Starts a proxy before r1 that answers the request for first_failing_path, and every later one, with 503."""
    outage = threading.Event()

    class ProxyHandler(http.server.BaseHTTPRequestHandler):
        def do_GET(self) -> None:
            if self.path == first_failing_path:
                outage.set()
            status, body = (503, b"") if outage.is_set() else fetch_url(f"http://{LOG_ADDRESS}{self.path}")
            self.send_response(status or 502)
            self.send_header("Content-Length", str(len(body)))
            self.end_headers()
            self.wfile.write(body)

        def log_message(self, format: str, *arguments: Any) -> None:
            pass

    proxy = http.server.ThreadingHTTPServer(("127.0.0.1", 0), ProxyHandler)
    threading.Thread(target=proxy.serve_forever, daemon=True).start()
    return f"127.0.0.1:{proxy.server_port}"


def check_mirror(cluster: Cluster) -> tuple[bool, str]:
    def search_new_audit(directory: str) -> int:
        run_logged_command(cluster, "audit", "--once", "--skip-members", "--dir", directory, "--watch", "payments", "--log", "mirror")
        return run_logged_command(cluster, "log", "search", "payments", "--dir", directory).returncode

    def has_later_snapshot() -> bool:
        cluster.run_command("log", "mirror", "mirror", "--log", LOG_ADDRESS)
        time.sleep(2)
        snapshots = {read_file(cluster.get_path("mirror", name)) for name in ("snapshot", "snapshot.first")}
        return get_first_index() > index and len(snapshots) == 2

    cluster.create_cluster(*SHORT_RETENTION_FLAGS)
    host = cluster.join_host("h1")
    cluster.append_entries(host, 120)
    wait_until_pruned(0)
    index = host.issue_certificate("p1", service="payments")
    cluster.run_command("log", "mirror", "mirror", "--log", LOG_ADDRESS)  # another replica may still hold entry 0
    cluster.append_entries(host, 130)
    wait_until("r1 has pruned the certificate, and the mirror has a later snapshot", has_later_snapshot, 120)
    cluster.run_command("log", "mirror", "mirror", "--log", LOG_ADDRESS)
    first_snapshot = read_file(cluster.get_path("mirror", "snapshot.first"))
    if search_new_audit("first-audit") != 0 or first_snapshot in (None, read_file(cluster.get_path("mirror", "snapshot"))):
        raise HarnessError("expected a mirror with two snapshots, from the first of which an auditor finds the certificate")

    source = start_failing_proxy(None if IS_CONTROL else f"/tile/0/{index // 256:03}")
    interrupted = run_logged_command(cluster, "log", "mirror", "mirror", "--log", source, "--timeout", "2s")
    cluster.run_command("log", "mirror", "mirror", "--repair", "--log", LOG_ADDRESS)
    cluster.run_command("log", "get", index, "--log", "mirror")
    is_replaced = read_file(cluster.get_path("mirror", "snapshot.first")) != first_snapshot
    search_code = search_new_audit("second-audit")
    return search_code != 0, (f"log mirror exits with {interrupted.returncode}; snapshot.first is replaced: {is_replaced}; after a repair, "
                              f"a search of a new audit for the certificate at index {index} exits with {search_code}")


run_scenario(check_mirror)
