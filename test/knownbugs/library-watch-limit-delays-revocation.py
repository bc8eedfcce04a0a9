"""A program that starts 2,047 watches before its first Identity accepts a revoked certificate for about a minute.

With --control it starts 2,046. Relay discovery has one more of the 2,048.
"""
import time

from library_lib import Probe, format_query
from restore_lib import IS_CONTROL, Cluster, poll_until, run_scenario, wait_until


def check_revocation_delay(cluster: Cluster) -> tuple[bool, str]:
    cluster.create_cluster()
    server, caller = (Probe(cluster, cluster.join_host(name).name) for name in ("h1", "h2"))
    queries = [format_query(f"service-{index}") for index in range(2046 if IS_CONTROL else 2047)]
    for query in queries:
        server.run_command("watch", query)
    wait_until("every watch has an answer", lambda: all(server.run_command("watched", query) == [] for query in queries))
    server.run_command("identity", "server")
    server.run_command("listen", "server", "127.0.0.1:9001")
    caller.run_command("identity", "caller")
    wait_until("the handshake succeeds", lambda: caller.run_command("dial", "caller", "127.0.0.1:9001", "server") is None)
    caller.run_command("close")  # The caller then fetches no CRL, and keeps presenting its certificate.
    cluster.run_command("instance", "revoke", "caller", "--instance", "h2")
    revoked_at = time.monotonic()
    error = poll_until(lambda: caller.run_command("dial", "caller", "127.0.0.1:9001", "server"), 90)
    delay = time.monotonic() - revoked_at
    return delay > 20, f"the server accepted the revoked certificate for {delay:.1f} s; the next error is: {error}"


run_scenario(check_revocation_delay)
