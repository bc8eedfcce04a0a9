"""A host is revoked, so the cluster rejects all of a caller's instances. It joins again, and its agent starts during an outage of 6 s.

The caller has had only its first instance as the default SVID, and must get no other. With --control skipped-instances.json is deleted before the start.
"""
# Timing-dependent.
import signal
import time
from pathlib import Path

from restore_lib import IS_CONTROL, Cluster, log_step, poll_until, read_file, run_scenario, wait_until
from skipped_lib import build_probe, configure_workload

ATTEMPT_COUNT = 5


def signal_replicas(cluster: Cluster, signal_number: int) -> None:
    for name in ("r5", "r6", "r7"):
        cluster.processes[name].send_signal(signal_number)


def list_default_svids(cluster: Cluster, name: str) -> list[str]:
    """Returns the hints of the default SVIDs that a caller on the new host name gets."""
    cluster.run_command("token", "create", "all", "--out", f"{name}-initial.token")
    host = cluster.join_host(name, f"{name}-initial.token")
    skipped_path, caller = host.get_path("state", "skipped-instances.json"), f"{name}-caller"
    configure_workload(host, dict.fromkeys(("first", "second", "third", "fourth", "fifth")))
    host.start_agent()

    def count_certificates() -> int:
        return len({line for line in cluster.read_log(caller).splitlines() if line.startswith("first/")})
    cluster.start_process(caller, host.get_path("workload.sock"), program=cluster.get_path("probe"))
    wait_until("the service first has the default SVID", count_certificates)
    cluster.run_command("host", "revoke", name)
    poll_until(lambda: b"first" in (read_file(skipped_path) or b""), 5)
    host.stop_agent()
    log_step(f"skipped-instances.json has {read_file(skipped_path)!r}")
    cluster.run_command("token", "create", "all", "--out", f"{name}.token")
    cluster.join_host(name, f"{name}.token")
    if IS_CONTROL:
        Path(skipped_path).unlink(missing_ok=True)
    signal_replicas(cluster, signal.SIGSTOP)
    host.start_agent(wait=False)
    time.sleep(6)
    signal_replicas(cluster, signal.SIGCONT)
    wait_until("the caller has the new certificate of first", lambda: count_certificates() > 1)
    cluster.stop_processes([caller, name])
    log_step(cluster.read_log(caller))
    return [line.split()[0] for line in cluster.read_log(caller).splitlines() if "/" in line]


def check_default_svid(cluster: Cluster) -> tuple[bool, str]:
    build_probe(cluster)
    cluster.create_cluster()
    for attempt in range(ATTEMPT_COUNT):
        hints = list_default_svids(cluster, f"h{attempt}")
        if any(not hint.startswith("first/") for hint in hints):
            return True, f"the default SVIDs were {hints}, expected only first/h{attempt}"
    return False, f"the default SVID was that of first in {ATTEMPT_COUNT} attempts"


run_scenario(check_default_svid)
