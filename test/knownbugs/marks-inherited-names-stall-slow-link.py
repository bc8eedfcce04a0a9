"""After an outage, an agent on a slow link becomes fresh, and then stale again while it fetches the names that it has looked up in the outage.

With --control it gets the same queries before the outage instead.
"""
# Timing-dependent.
import concurrent.futures
import signal
import time

from marks_lib import Link, query_name, start_agent
from restore_lib import ALL_REPLICAS, IS_CONTROL, Cluster, HarnessError, log_step, run_scenario, wait_until

SERVICE_COUNT, ENDPOINT_COUNT = 32, 48
BYTES_PER_SECOND = 4000


def signal_replicas(cluster: Cluster, signal_number: int, numbers: tuple[int, ...] = ALL_REPLICAS) -> None:
    for number in numbers:
        cluster.processes[f"r{number}"].send_signal(signal_number)


def check_freshness(cluster: Cluster) -> tuple[bool, str]:
    def register_endpoint(index: int) -> None:
        service, instance = divmod(index, ENDPOINT_COUNT)
        writer.run_command("name", "register", f"s{service}", "--instance", f"instance-{instance}", "--address", f"10.0.{service}.{instance + 1}:443", "--timeout", "30s")

    def query_services() -> None:
        results = []
        for index in range(SERVICE_COUNT):
            results.append(query_name(host, f"s{index}.svc.stale")[0])
            time.sleep(0.2)
        log_step(results)

    cluster.create_cluster()
    cluster.run_command("group", "set", "all", "--service", "*", "--network", "10.0.0.0/8", "--max-instances", 50000, "--operations-per-minute", 1000000)
    writer, host = cluster.join_host("writer"), cluster.join_host("h1")
    with concurrent.futures.ThreadPoolExecutor(16) as executor:
        list(executor.map(register_endpoint, range(SERVICE_COUNT * ENDPOINT_COUNT + 1)))
    link = Link()
    start_agent(host, "stale_zone = true")
    link.round_trip_time, link.bytes_per_second = 0.05, BYTES_PER_SECOND
    cached_name = f"s{SERVICE_COUNT}.svc"
    wait_until("an answer is fresh", lambda: query_name(host, cached_name)[0] == "fresh")
    log_step("the agent is fresh")
    if IS_CONTROL:
        query_services()
    signal_replicas(cluster, signal.SIGSTOP)
    time.sleep(6)
    query_name(host, "absent.svc.stale", 0.1)  # A miss during a sync that has timed out starts the fallback resolver.
    cluster.processes["r7"].send_signal(signal.SIGCONT)
    time.sleep(2)
    if not IS_CONTROL:
        query_services()
    link.bytes_per_second = 1e9
    for numbers in (ALL_REPLICAS[:3], ALL_REPLICAS[3:6]):  # Drain their late replies without a quorum, since those would also load the link.
        signal_replicas(cluster, signal.SIGCONT, numbers)
        time.sleep(2)
        signal_replicas(cluster, signal.SIGSTOP, numbers)
    link.bytes_per_second = BYTES_PER_SECOND
    signal_replicas(cluster, signal.SIGCONT)
    wait_until("an answer is fresh again", lambda: query_name(host, cached_name)[0] == "fresh")
    log_step("the agent is fresh again")
    results = []
    for _ in range(100):
        results.append(query_name(host, cached_name)[0])
        time.sleep(0.25)
    log_step("".join(result[0] for result in results))
    return "SERVFAIL" in results, f"{results.count('SERVFAIL')} of {len(results)} queries for a cached name get SERVFAIL after the first fresh answer"


run_scenario(check_freshness)
