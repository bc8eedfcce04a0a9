"""The new process of an overlapping restart registers as unhealthy, becomes healthy, and exits. The old process runs throughout.

The endpoint must stay in DNS, since the old process has registered it and sends heartbeats. With --control the new process starts healthy.
"""
import signal

from restore_lib import IS_CONTROL, Cluster, run_scenario, wait_until
from senders_lib import build_probe, check_endpoint_after_exit, start_observer, start_probe


def check_live_endpoint(cluster: Cluster) -> tuple[bool, str]:
    build_probe(cluster)
    cluster.create_cluster()
    host, observer = cluster.join_host("h1"), start_observer(cluster)
    start_probe(host, "old")
    start_probe(host, "new", "healthy" if IS_CONTROL else "unhealthy")
    if not IS_CONTROL:
        wait_until("the endpoint is unhealthy", lambda: observer.resolve_service("web") == ["10.0.0.9"])
    cluster.processes["new"].send_signal(signal.SIGUSR1)
    return check_endpoint_after_exit(observer, ["new"], "old")


run_scenario(check_live_endpoint)
