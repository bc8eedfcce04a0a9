"""The new process of an overlapping restart is paused for 30 s and resumes. Then the old process exits.

The endpoint must stay in DNS, since the new process has registered it and sends heartbeats. With --control there is no pause.
"""
import signal
import time

from restore_lib import IS_CONTROL, Cluster, poll_until, run_scenario, wait_until
from senders_lib import build_probe, start_observer


def check_live_endpoint(cluster: Cluster) -> tuple[bool, str]:
    probe = build_probe(cluster)
    cluster.create_cluster()
    host, observer = cluster.join_host("h1"), start_observer(cluster)
    observer.run_command("name", "register", "web", "--instance", "other", "--address", "10.0.0.9:80")
    for name in ("old", "new"):
        cluster.start_process(name, host.get_path("septet.toml"), "web", "a", "10.0.0.1:80", program=probe)
        wait_until(f"process {name} has registered", lambda: "registered" in cluster.read_log(name))
    if not IS_CONTROL:
        cluster.processes["new"].send_signal(signal.SIGSTOP)
        time.sleep(30)
        cluster.processes["new"].send_signal(signal.SIGCONT)
    time.sleep(5)
    cluster.stop_processes(["old"])
    if not poll_until(lambda: observer.resolve_service("web") == ["10.0.0.9"], 35):
        return False, f"web resolves to {observer.resolve_service('web')}"
    has_returned = poll_until(lambda: "10.0.0.1" in (observer.resolve_service("web") or []), 20)
    return True, f"the endpoint has left DNS; its process runs: {cluster.processes['new'].poll() is None}; it returned within 20 s: {has_returned}"


run_scenario(check_live_endpoint)
