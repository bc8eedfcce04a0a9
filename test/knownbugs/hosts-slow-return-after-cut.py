"""A client must notice the end of an outage within about a second (G10, N13).

The packets from four agents to the replicas are dropped for 7 s, and 6 s later for 9 s.
Control: they are answered with a TCP reset instead.
"""
# Timing-dependent.
import concurrent.futures
import statistics
import subprocess
import time

import connectors_lib as lib

AGENT_GROUP_ID, OUTAGE_DURATION, MAX_MEDIAN_DELAY = 1234, 9, 2


def measure_return(host: lib.Host) -> float:
    started_at = time.monotonic()
    lib.wait_until(lambda: lib.get_status(host)["names_fresh"], 30, f"fresh names at {host.name}")
    return round(time.monotonic() - started_at, 1)


def run_outage(hosts: list[lib.Host], duration: float) -> list[float]:
    """Cut the agents off for duration seconds, and return the seconds after which each has fresh names again."""
    subprocess.run(["nft", "-f", "-"], text=True, check=True, input=f"""table inet outage {{
        chain output {{ type filter hook output priority 0; meta skgid {AGENT_GROUP_ID} tcp dport 7701-7707 meta mark set 1; }}
        chain input {{ type filter hook input priority 0; meta mark 1 meta l4proto tcp {'reject with tcp reset' if lib.IS_CONTROL else 'drop'}; }}
    }}""")
    time.sleep(duration)
    lib.require(not any(lib.get_status(host)["names_fresh"] for host in hosts), "an agent has fresh names during the outage")
    subprocess.run(["nft", "delete", "table", "inet", "outage"], check=True)
    with concurrent.futures.ThreadPoolExecutor(len(hosts)) as executor:
        return list(executor.map(measure_return, hosts))


def check(cluster: lib.Cluster) -> tuple[bool, str]:
    cluster.start_dev()
    hosts = [cluster.join_host(f"h{index}") for index in range(4)]
    for host in hosts:
        host.start_agent(group=AGENT_GROUP_ID)
        lib.wait_until_ready(host)
    run_outage(hosts, 7)
    time.sleep(6)
    delays = run_outage(hosts, OUTAGE_DURATION)
    return statistics.median(delays) > MAX_MEDIAN_DELAY, f"after a second outage of {OUTAGE_DURATION} s, the agents had fresh names again after {delays} s"


lib.run_check(check)
