"""A reload gives a caller's first instance an address outside its grant, and another reload corrects it. Then its certificate is revoked with --keep-instance.

The caller's default SVID must stay that of its first instance. With --control both addresses are within the grant.
"""
# Timing-dependent.
import signal
import time

from restore_lib import IS_CONTROL, Cluster, run_scenario, wait_until
from svid_lib import build_probe, configure_workload, watch_revocation


def check_default_svid(cluster: Cluster) -> tuple[bool, str]:
    build_probe(cluster)
    cluster.create_cluster()
    host = cluster.join_host("h1")
    configure_workload(host, {"first": "10.0.0.1:80", "second": None})
    host.start_agent()
    for address in ("10.0.0.2:80" if IS_CONTROL else "192.0.2.2:80", "10.0.0.3:80"):
        configure_workload(host, {"first": address, "second": None})
        host.signal_agent(signal.SIGHUP)
        time.sleep(7)
    wait_until("the corrected address resolves", lambda: host.resolve_service("first") == ["10.0.0.3"] and host.is_ready())
    results = watch_revocation(host)
    return any(result.startswith("second/") for result in results), f"the default SVIDs were {results}, expected only first/h1"


run_scenario(check_default_svid)
