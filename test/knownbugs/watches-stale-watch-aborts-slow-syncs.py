"""While replies take 3.5 s, one new Watch with AllowStale aborts every sync, so the client answers no lookup.

With --control that watch lacks AllowStale.
"""
import time

from restore_lib import IS_CONTROL, Cluster, run_scenario, wait_until
from watches_lib import Probe, format_query


def check_slow_syncs(cluster: Cluster) -> tuple[bool, str]:
    cluster.create_cluster()
    host = cluster.join_host("h1")
    for service in ("web", "db"):
        host.run_command("name", "register", service, "--instance", "i1", "--address", "10.0.0.1:1")
    probe, web_query, db_query = Probe(cluster, "h1"), format_query("web"), format_query("db", AllowStale=not IS_CONTROL)
    wait_until("web resolves", lambda: probe.run_command("resolve", web_query) == "1 fresh")
    probe.run_command("set-latency", "3.5s")
    time.sleep(2)
    probe.run_command("watch", db_query)
    time.sleep(10)
    answers, deadline = [], time.monotonic() + 30
    while time.monotonic() < deadline:
        answers.append(probe.run_command("resolve", web_query))
        time.sleep(0.25)
    fresh_count, callbacks = answers.count("1 fresh"), probe.run_command("list-callbacks", db_query)
    probe.run_command("set-latency", "0s")
    wait_until("web resolves without latency", lambda: probe.run_command("resolve", web_query) == "1 fresh")
    return fresh_count == 0, f"{fresh_count} of {len(answers)} lookups of web succeeded in 30 s; the first callbacks for db are {callbacks[:3]}"


run_scenario(check_slow_syncs)
