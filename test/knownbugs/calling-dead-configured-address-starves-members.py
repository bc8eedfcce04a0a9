"""A configured address that refuses connections must not keep a host from trying the other members (docs/go-client.md, C15).

The packets from twelve agents to r1 to r6 are dropped, and r7 is reachable. `replicas` also has the address of a removed member, where
nothing listens. Control: it has only the addresses of the members.
"""
# Timing-dependent.
import concurrent.futures
import re
import subprocess
import time

import connectors_lib as lib

AGENT_GROUP_ID, HOST_COUNT, MAX_DELAY = 1234, 12, 9


def measure_start(host: lib.Host) -> float:
    started_at = time.monotonic()
    host.start_agent(group=AGENT_GROUP_ID)
    while not (lib.get_status(host) or {}).get("names_fresh") and time.monotonic() < started_at + 60:
        time.sleep(0.1)
    return round(time.monotonic() - started_at, 1)


def check(cluster: lib.Cluster) -> tuple[bool, str]:
    cluster.start_dev()
    hosts = [cluster.join_host(f"h{index}") for index in range(HOST_COUNT)]
    addresses = [f"127.0.0.1:{port}" for port in range(7701, 7708 if lib.IS_CONTROL else 7709)]
    for host in hosts:
        host.base_config, count = re.subn(r"(?ms)^replicas\s*=\s*\[.*?\]", f"replicas = {addresses}", host.base_config)
        lib.require(count == 1, f"the configuration has {count} settings named replicas, expected 1")
        host.write_config()
        host.start_agent()
        lib.wait_until_ready(host)
        lib.stop_agent(host)
    subprocess.run(["nft", "-f", "-"], text=True, check=True, input=f"""table inet outage {{
        chain output {{ type filter hook output priority 0; meta skgid {AGENT_GROUP_ID} tcp dport 7701-7706 meta mark set 1; }}
        chain input {{ type filter hook input priority 0; meta mark 1 drop; }}
    }}""")
    with concurrent.futures.ThreadPoolExecutor(HOST_COUNT) as executor:
        delays = sorted(executor.map(measure_start, hosts))
    return max(delays) > MAX_DELAY, f"with r7 reachable, the agents had fresh names {delays} s after their start"


lib.run_check(check)
