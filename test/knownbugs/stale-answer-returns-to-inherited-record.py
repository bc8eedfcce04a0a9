"""Within one outage, an agent's stale answer for a deregistered instance returns from NXDOMAIN to its old address.

The agent has got that address from the lagging r7 in an earlier outage. With --control the quorum between the outages lasts 8 s.
"""
# Timing-dependent.
import concurrent.futures
import signal
import time
from pathlib import Path

import dns.message
import dns.query
import dns.rcode

from restore_lib import ALL_REPLICAS, DOMAIN, IS_CONTROL, Cluster, run_scenario, wait_until

REMOVED_COUNT, SERVICE_COUNT = 100, 400


def check_answers(cluster: Cluster) -> tuple[bool, str]:
    cluster.create_cluster()
    writer, reader = cluster.join_host("writer"), cluster.join_host("reader")
    commands, queries = concurrent.futures.ThreadPoolExecutor(6), concurrent.futures.ThreadPoolExecutor(REMOVED_COUNT)
    list(commands.map(lambda index: writer.run_command("name", "register", f"s{index}", "--instance", "i", "--address", "10.0.0.1:443"), range(SERVICE_COUNT)))
    reader.write_config({})
    config_path = Path(reader.get_path("septet.toml"))
    config_path.write_text(config_path.read_text().replace("[agent]\n", "[agent]\nserve_stale_until = 2099-01-01T00:00:00Z\n"))
    reader.start_agent()

    def query_name(name: str) -> dns.message.Message:
        return dns.query.udp(dns.message.make_query(f"{name}.svc.{DOMAIN}", "A", use_edns=0), "127.0.0.1", port=reader.dns_port, timeout=15)

    def query_removed_names(name_format: str) -> list[dns.message.Message]:
        return list(queries.map(lambda index: query_name(name_format.format(index)), range(REMOVED_COUNT)))

    def is_fresh() -> bool:
        return not query_name(f"s{REMOVED_COUNT}").options

    def signal_replicas(signal_number: int) -> None:
        for number in ALL_REPLICAS[:6]:
            cluster.processes[f"r{number}"].send_signal(signal_number)

    cluster.stop_replicas((7,))
    list(commands.map(lambda index: writer.run_command("name", "deregister", f"s{index}", "--instance", "i"), range(REMOVED_COUNT)))
    wait_until("an answer is fresh", is_fresh)
    time.sleep(1)
    signal_replicas(signal.SIGSTOP)
    cluster.start_replicas((7,))
    time.sleep(7)
    query_removed_names("i.s{}")
    time.sleep(10)
    signal_replicas(signal.SIGCONT)
    wait_until("an answer is fresh again", is_fresh, interval=0.03)
    time.sleep(8 if IS_CONTROL else 0)
    cluster.stop_replicas(ALL_REPLICAS[2:], signal.SIGKILL)
    time.sleep(6)
    query_removed_names("s{}")
    earlier = query_removed_names("i.s{}")
    time.sleep(31)  # The absent services are then idle, and the next syncs evict them.
    for index in range(1, 4):
        query_name(f"s{REMOVED_COUNT + index}")
    reverted_count = sum(first.rcode() == dns.rcode.NXDOMAIN and bool(second.answer) for first, second in zip(earlier, query_removed_names("i.s{}")))
    return reverted_count > 0, f"{reverted_count} of {REMOVED_COUNT} deregistered instances got NXDOMAIN and later their old address"


run_scenario(check_answers)
