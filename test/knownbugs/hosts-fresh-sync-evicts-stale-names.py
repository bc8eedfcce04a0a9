"""An agent discards the names that it has cached in an outage once the quorum returns, and gives SERVFAIL for them when it reaches no replica 10 s later.

With --control the quorum does not return in between.
"""
# Timing-dependent.
import concurrent.futures
import signal
import time

from hosts_lib import SERVE_STALE_SETTING, query_name, register_services, start_agent
from restore_lib import ALL_REPLICAS, IS_CONTROL, Cluster, HarnessError, run_scenario, wait_until

SERVICE_COUNT = 30


def signal_replicas(cluster: Cluster, numbers: tuple[int, ...], signal_number: int) -> None:
    for number in numbers:
        cluster.processes[f"r{number}"].send_signal(signal_number)


def check_cache(cluster: Cluster) -> tuple[bool, str]:
    cluster.create_cluster()
    register_services(cluster.join_host("relay"), SERVICE_COUNT)
    relay = cluster.start_process("relay", "relay", "--listen", "127.0.0.1:7750", machine="relay")
    host = cluster.join_host("h1")
    start_agent(host, SERVE_STALE_SETTING, settings='relays = ["127.0.0.1:7750"]')
    time.sleep(3)
    wait_until("an answer is fresh", lambda: query_name(host, "s0.svc")[0] == "fresh")
    signal_replicas(cluster, ALL_REPLICAS[:6], signal.SIGSTOP)
    time.sleep(6)
    cached_names = []
    for index in range(1, SERVICE_COUNT):
        if query_name(host, f"s{index}.svc") == ("stale", ["10.0.0.1"]):
            cached_names.append(f"s{index}.svc")
        time.sleep(0.5)
    if not cached_names:
        raise HarnessError("no query has got a stale answer in the first outage")
    if not IS_CONTROL:
        signal_replicas(cluster, ALL_REPLICAS, signal.SIGCONT)
        wait_until("an answer is fresh again", lambda: query_name(host, "s0.svc")[0] == "fresh")
        time.sleep(3)
    signal_replicas(cluster, ALL_REPLICAS, signal.SIGSTOP)
    relay.send_signal(signal.SIGSTOP)
    time.sleep(7)
    with concurrent.futures.ThreadPoolExecutor(SERVICE_COUNT) as executor:
        failure_count = list(executor.map(lambda name: query_name(host, name, 10)[0], cached_names)).count("SERVFAIL")
    return failure_count > 0, f"{failure_count} of {len(cached_names)} names that the agent has answered in the first outage get SERVFAIL in the second"


run_scenario(check_cache)
