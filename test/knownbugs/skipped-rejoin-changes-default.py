"""Hosts are revoked, so the cluster rejects all their instances. They join again, and their agents start during an outage of 8 s.

Each caller has had only its first instance as the default SVID, and must get no other. With --control skipped-instances.json is deleted before the start.
"""
# Timing-dependent.
import signal
import time
from pathlib import Path

from restore_lib import IS_CONTROL, Cluster, Host, run_scenario, wait_until
from skipped_lib import build_probe, configure_workload

HOST_COUNT = 12


def list_default_svids(host: Host) -> list[str]:
    return [line for line in host.cluster.read_log(f"{host.name}-caller").splitlines() if "/" in line]


def wait_for_certificates(hosts: list[Host], expected_count: int) -> None:
    wait_until(f"each caller has had {expected_count} certificates of first",
               lambda: all(len({svid for svid in list_default_svids(host) if svid.startswith("first/")}) >= expected_count for host in hosts))


def check_default_svid(cluster: Cluster) -> tuple[bool, str]:
    probe = build_probe(cluster)
    cluster.create_cluster()
    hosts = [cluster.join_host(f"h{index}") for index in range(HOST_COUNT)]
    for host in hosts:
        configure_workload(host, dict.fromkeys(("first", "second", "third")))
        host.start_agent()
        cluster.start_process(f"{host.name}-caller", host.get_path("workload.sock"), program=probe)
    wait_for_certificates(hosts, 1)
    for host in hosts:
        cluster.run_command("host", "revoke", host.name)
    time.sleep(8)  # Each agent gets the CRL, requests new certificates and stores the rejections.
    cluster.run_command("token", "create", "all", "--uses", HOST_COUNT, "--out", "new.token")
    for host in hosts:
        host.stop_agent()
        cluster.join_host(host.name, "new.token")
        if IS_CONTROL:
            Path(host.get_path("state", "skipped-instances.json")).unlink(missing_ok=True)
    cluster.stop_replicas((1, 2, 3), signal.SIGKILL)
    for host in hosts:
        host.start_agent(wait=False)
    time.sleep(8)
    cluster.start_replicas((1, 2, 3))
    wait_for_certificates(hosts, 2)
    unexpected_svids = [svid for host in hosts for svid in list_default_svids(host) if not svid.startswith("first/")]
    return bool(unexpected_svids), f"the default SVIDs of other instances on {HOST_COUNT} hosts were {unexpected_svids}, expected none"


run_scenario(check_default_svid)
