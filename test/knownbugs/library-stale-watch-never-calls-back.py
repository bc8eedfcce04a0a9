"""A Watch with AllowStale never calls back if the only running replica is behind the client's head, although Resolve answers.

With --control that replica is up to date.
"""
import time

from library_lib import Probe, format_query
from restore_lib import IS_CONTROL, Cluster, poll_until, run_scenario, wait_until


def check_stale_watch(cluster: Cluster) -> tuple[bool, str]:
    cluster.create_cluster()
    host = cluster.join_host("h1")
    host.run_command("name", "register", "web", "--instance", "w1", "--address", "10.0.0.1:1")
    probe = Probe(cluster, "h1")
    probe.run_command("watch", format_query("filler"))
    time.sleep(2)
    if not IS_CONTROL:
        cluster.stop_replicas([7])
    cluster.append_entries(host, 1)
    wait_until("the client has the latest entry", lambda: probe.run_command("watched", format_query("filler")) == ["10.9.9.9:1"])
    cluster.stop_replicas(range(1, 7))
    cluster.stop_replicas([7])
    cluster.start_replicas([7])
    wait_until("the client's names have expired", lambda: isinstance(probe.run_command("watched", format_query("filler")), str))
    query = format_query("web", AllowStale=True)
    probe.run_command("watch", query)
    if poll_until(lambda: probe.run_command("watched", query) == ["10.0.0.1:1"], 25):
        return False, "Watch has delivered the stale endpoints"
    last_callback = probe.run_command("watched", query)
    wait_until("Resolve returns the stale endpoints", lambda: probe.run_command("resolve", query) == ["10.0.0.1:1"], 20)
    return True, f"the last callback of Watch after 25 s is {last_callback}, and Resolve returns 10.0.0.1:1 for the same query"


run_scenario(check_stale_watch)
