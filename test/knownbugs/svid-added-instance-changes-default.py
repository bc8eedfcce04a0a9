"""A reload adds a caller's first instance, whose files have a valid certificate. Later that certificate is revoked with --keep-instance.

The caller's default SVID must stay that of its first instance. With --control the instance has no files yet.
"""
# Timing-dependent.
import shutil
import signal
import time

from restore_lib import IS_CONTROL, Cluster, run_scenario
from svid_lib import build_probe, configure_workload, watch_revocation


def check_default_svid(cluster: Cluster) -> tuple[bool, str]:
    build_probe(cluster)
    cluster.create_cluster()
    host = cluster.join_host("h1")
    configure_workload(host, {"first": None, "second": None})
    host.start_agent()
    configure_workload(host, {"second": None})
    host.signal_agent(signal.SIGHUP)
    time.sleep(3)
    if IS_CONTROL:
        shutil.rmtree(host.get_path("first"))
    configure_workload(host, {"first": None, "second": None})
    host.signal_agent(signal.SIGHUP)
    time.sleep(5)
    results = watch_revocation(host)
    return any(result.startswith("second/") for result in results), f"the default SVIDs were {results}, expected only first/h1"


run_scenario(check_default_svid)
