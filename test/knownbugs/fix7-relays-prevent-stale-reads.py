"""Without a quorum, a host that has relays and no UDP gets no stale answer from the four running replicas.

Three replicas are killed, and datagrams to the others are dropped.
Each of eight hosts runs `name lookup --allow-stale` behind working relays, and `crl --allow-stale` after the relays are killed too.
Trigger: the cluster has three relays. With --control it has none.
"""
import concurrent.futures
import os
import signal
import time

from names_lib import IS_CONTROL, Cluster, Host, run_check
from relays_lib import Firewall, log_step, read_pid

HOST_COUNT, RELAY_COUNT = 8, 0 if IS_CONTROL else 3


def count_failures(cluster: Cluster, hosts: list[Host], *arguments: str) -> int:
    with concurrent.futures.ThreadPoolExecutor(len(hosts)) as executor:
        results = list(executor.map(lambda host: cluster.run_septet(*arguments, "--allow-stale", config_path=host.config_path, check=False), hosts))
    errors = [result.stderr for result in results if result.returncode != 0]
    log_step(arguments, *errors[:1])
    return len(errors)


def check(cluster: Cluster) -> tuple[bool, str]:
    firewall = Firewall()
    cluster.start_dev("--relays", str(RELAY_COUNT))
    hosts = [cluster.join_host(f"host{index}", "dc2") for index in range(HOST_COUNT)]
    firewall.set_rules("udp dport 7701-7707")
    for name in ("r1", "r3", "r4"):
        os.kill(read_pid(cluster, name), signal.SIGKILL)
    time.sleep(10)
    lookup_count = count_failures(cluster, hosts, "name", "lookup", "hello")
    for number in range(1, RELAY_COUNT + 1):
        os.kill(read_pid(cluster, f"relay{number}"), signal.SIGKILL)
    crl_count = count_failures(cluster, hosts, "crl")
    has_bug = lookup_count + crl_count > 0
    return has_bug, f"{'BUG' if has_bug else 'HOLDS'}: of {HOST_COUNT} hosts, {lookup_count} get no stale name and {crl_count} no stale CRL"


run_check(check)
