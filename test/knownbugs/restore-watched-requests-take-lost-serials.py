"""Requests that two correct survivors still hold commit before the RecordLoss, so lost certificates stay valid.

r2, which leads the next view, and r7 are cut off from the others under load. r1, r3 and r4 then lose their data, and r5 and r6 are abandoned.
With --control the survivors restart before the recovery, and so hold no request.
"""
# Timing-dependent.
import signal
import subprocess
import time
from concurrent.futures import ThreadPoolExecutor

from cryptography import x509

from known_lib import load_certificate, passes_openssl_verify
from loop_lib import add_filter_rule, remove_filter_rules
from restore_lib import ALL_REPLICAS, IS_CONTROL, Cluster, HarnessError, Host, log_step, run_scenario

MAJORITY, SURVIVORS = (1, 3, 4, 5, 6), (2, 7)
MAJORITY_GROUP_ID, SURVIVOR_GROUP_ID = 52001, 52002
HOST_COUNT = 24


def start_in_groups(cluster: Cluster) -> None:
    """Gives each side a group ID, by which nftables selects the connections that it dials."""
    for number in ALL_REPLICAS:
        with open(cluster.get_path(f"r{number}.log"), "ab") as output:
            cluster.processes[f"r{number}"] = subprocess.Popen(
                [cluster.program, "replica", "run", "--config", f"r{number}/replica.toml"], cwd=cluster.directory, env=cluster.build_environment("admin"),
                stdin=subprocess.DEVNULL, stdout=output, stderr=output, group=SURVIVOR_GROUP_ID if number in SURVIVORS else MAJORITY_GROUP_ID)


def check_lost_certificates(cluster: Cluster) -> tuple[bool, str]:
    def issue_certificates(host: Host) -> list[str]:
        names = [f"{host.name}-{number}" for number in range(2)]
        for name in names:
            host.issue_certificate(name, "billing")
        return names

    cluster.create_cluster()
    hosts = [cluster.join_host(f"h{number}") for number in range(HOST_COUNT)]
    cluster.stop_replicas()
    start_in_groups(cluster)
    cluster.wait_until_serving()
    time.sleep(2)
    add_filter_rule(f"meta skgid {MAJORITY_GROUP_ID} tcp dport {{ 7702, 7707 }} drop\n"
                    f"add rule inet loop output meta skgid {SURVIVOR_GROUP_ID} tcp dport {{ 7701, 7703-7706 }} drop")
    with ThreadPoolExecutor(HOST_COUNT) as pool:
        names = [name for issued in pool.map(issue_certificates, hosts) for name in issued]
    time.sleep(3)

    cluster.stop_replicas(ALL_REPLICAS if IS_CONTROL else MAJORITY, signal.SIGKILL)
    remove_filter_rules()
    cluster.delete_data(MAJORITY[:3])
    cluster.start_replicas(MAJORITY[:3] + (SURVIVORS if IS_CONTROL else ()))
    cluster.wait_for_learners(3, 5)
    log_step(cluster.recover_cluster("--abandon", "r5,r6", member_count=5).splitlines()[0].split(";")[-1])

    lost_names = [name for name in names if "is not in the current log" in hosts[0].run_command("cert", "verify", name, check=False).stderr]
    if not lost_names:
        raise HarnessError("the recovery has lost no certificate")
    revoked = {entry.serial_number for entry in x509.load_pem_x509_crl(hosts[0].run_command("crl").stdout.encode())}
    serial_numbers = {name: load_certificate(cluster.get_path(name, "cert.pem")).serial_number for name in lost_names}
    valid_names = [name for name in lost_names if serial_numbers[name] not in revoked and passes_openssl_verify(hosts[0], name)]
    for name in valid_names[:3]:
        entry = cluster.run_command("log", "get", serial_numbers[name], *cluster.list_log_flags()).stdout
        log_step(f"{name} has serial number {serial_numbers[name]}, and that entry is now: {entry}")
    return bool(valid_names), f"of {len(lost_names)} lost certificates, {len(valid_names)} pass openssl verify -crl_check and share a serial number"


run_scenario(check_lost_certificates)
