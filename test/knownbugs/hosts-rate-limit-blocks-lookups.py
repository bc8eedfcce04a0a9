"""One silent replica must not make a host refuse lookups while its writes exceed its rate limit (N5, C1).

Six agents start 60 instances each in a group with 6 operations a minute. One replica at a time is paused for 10 s.
The agent of the development cluster makes no request, and shows that the cluster and the machine can serve.
Control: the group has the default of 6,000 operations a minute.
"""
# Timing-dependent.
import collections
import concurrent.futures
import os
import signal
import time

import connectors_lib as lib

HOST_COUNT, INSTANCE_COUNT, PAUSE_DURATION = 6, 60, 10


def count_refusals(port: int) -> int:
    deadline, refusal_count = time.monotonic() + PAUSE_DURATION, 0
    while time.monotonic() < deadline:
        refusal_count += lib.get_rcode(lib.query_dns("hello.svc", port=port)) == "SERVFAIL"
        time.sleep(0.1)
    return refusal_count


def check(cluster: lib.Cluster) -> tuple[bool, str]:
    cluster.start_dev()
    hosts = [cluster.join_host(f"h{index}", f"dc{index % 3 + 1}") for index in range(HOST_COUNT)]
    cluster.run_septet("group", "set", "test", "--service", "*", "--network", "10.0.0.0/8", "--operations-per-minute", 6000 if lib.IS_CONTROL else 6)
    for host in hosts:
        host.write_config("".join(f"[[service]]\nname = 'api'\ninstance = '{host.name}-{index}'\n" for index in range(INSTANCE_COUNT)))
        host.start_agent()
    for host in hosts:
        lib.wait_until(lambda: lib.list_addresses("hello.svc", port=host.dns_port), 30, f"the first answer of {host.name}")
    time.sleep(5)
    ports = {"reference": lib.DEV_DNS_PORT, **{host.name: host.dns_port for host in hosts}}
    for member in ("r1", "r3", "r5", "r2", "r4", "r6"):
        pid = int((cluster.directory / "dev" / member / "pid").read_text())
        os.kill(pid, signal.SIGSTOP)
        with concurrent.futures.ThreadPoolExecutor(len(ports)) as executor:
            refusal_counts = +collections.Counter(dict(zip(ports, executor.map(count_refusals, ports.values()))))
        os.kill(pid, signal.SIGCONT)
        lib.require("reference" not in refusal_counts, f"the reference agent refused lookups too: {dict(refusal_counts)}")
        if refusal_counts:
            return True, f"with only {member} paused, agents gave SERVFAIL for a cached name, at 10 queries a second: {dict(refusal_counts)}"
        time.sleep(2)
    return False, "no agent refused a lookup while one replica was paused"


lib.run_check(check)
