"""When the quorum returns, watches with AllowStale that a lagging replica has answered get ErrNotFresh, if there are over 256.

With --control there are 200.
"""
import collections
import time

from restore_lib import IS_CONTROL, Cluster, log_step, run_scenario, wait_until
from watches_lib import Probe, format_query


def check_return_of_quorum(cluster: Cluster) -> tuple[bool, str]:
    cluster.create_cluster()
    host = cluster.join_host("h1")
    services = [f"service-{index}" for index in range(200 if IS_CONTROL else 300)]
    for service in services[-10:]:
        host.run_command("name", "register", service, "--instance", "i1", "--address", "10.0.0.1:1")
    probe = Probe(cluster, "h1")
    time.sleep(2)
    cluster.stop_replicas([7])
    cluster.append_entries(host, 1)
    wait_until("the client has the latest entry", lambda: probe.run_command("resolve", format_query("filler")) == "1 fresh")
    cluster.stop_replicas()
    cluster.start_replicas([7])
    wait_until("the client's names have expired", lambda: probe.run_command("resolve", format_query("filler")).startswith("error"))
    queries = [format_query(service, AllowStale=True) for service in services]
    for query in queries:
        probe.run_command("watch", query)

    def has_answers(suffix: str) -> bool:
        return all("".join(probe.run_command("list-callbacks", query)).endswith(suffix) for query in queries)
    wait_until("every watch has a stale answer", lambda: has_answers(" stale"))
    log_step("every watch has a stale answer")
    offsets = {query: len(probe.run_command("list-callbacks", query)) - 1 for query in queries}
    cluster.start_replicas(range(1, 7))
    wait_until("every watch has a fresh answer", lambda: has_answers(" fresh"))
    histories = [", ".join(probe.run_command("list-callbacks", query)[offset:]) for query, offset in offsets.items()]
    refused = collections.Counter(history for history in histories if "error" in history)
    return bool(refused), f"{refused.total()} of {len(queries)} watches had an error after a stale answer: {dict(refused)}"


run_scenario(check_return_of_quorum)
