"""Without a quorum, a host that has dead relays and no UDP gets no stale CRL if the three failed replicas are silent.

Three replicas are paused, the relays are killed, and datagrams to the replicas are dropped. Each of eight hosts runs `crl --allow-stale`.
Trigger: the cluster has three relays. With --control it has none.
"""
# Timing-dependent.
import concurrent.futures
import os
import signal
import time

from names_lib import IS_CONTROL, Cluster, run_check
from relays_lib import Firewall, log_step, read_pid

HOST_COUNT, RELAY_COUNT = 8, 0 if IS_CONTROL else 3


def check(cluster: Cluster) -> tuple[bool, str]:
    firewall = Firewall()
    cluster.start_dev("--relays", str(RELAY_COUNT))
    hosts = [cluster.join_host(f"host{index}", "dc2") for index in range(HOST_COUNT)]
    firewall.set_rules("udp dport 7701-7707")
    for name in ("r1", "r3", "r4"):
        os.kill(read_pid(cluster, name), signal.SIGSTOP)
    for number in range(1, RELAY_COUNT + 1):
        os.kill(read_pid(cluster, f"relay{number}"), signal.SIGKILL)
    time.sleep(10)
    with concurrent.futures.ThreadPoolExecutor(HOST_COUNT) as executor:
        results = list(executor.map(lambda host: cluster.run_septet("crl", "--allow-stale", config_path=host.config_path, check=False), hosts))
    errors = [result.stderr for result in results if result.returncode != 0]
    log_step(*errors[:1])
    return bool(errors), f"{'BUG' if errors else 'HOLDS'}: {len(errors)} of {HOST_COUNT} hosts get no stale CRL"


run_check(check)
