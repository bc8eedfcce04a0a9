"""A member that has accepted a recovery fetches the dropped branch from the abandoned member, after the others have completed that recovery.

With --control the abandoned r7 starts only after the partition has ended.
"""
import os
import signal
import time

from loop_lib import add_filter_rule, remove_filter_rules
from loss_lib import SURVIVORS
from restore_lib import IS_CONTROL, Cluster, format_output, log_step, poll_until, run_scenario, wait_until

EMPTIED = (3, 4, 5, 6)
MAJORITY_GROUP_ID, MINORITY_GROUP_ID = 61001, 61002


def start_in_group(cluster: Cluster, numbers: list[int], group_id: int) -> None:
    """Starts replicas with group_id, by which nftables selects the connections that they dial."""
    os.setgid(group_id)
    cluster.start_replicas(numbers)
    os.setgid(0)


def check_lagging_member(cluster: Cluster) -> tuple[bool, str]:
    cluster.create_cluster()
    host = cluster.join_host("h1")
    cluster.stop_replicas(SURVIVORS)
    for number in range(3):
        host.issue_certificate(f"lost{number}")
    time.sleep(2)  # A replica saves its head and its size mark once a second.
    cluster.stop_replicas(signal_number=signal.SIGKILL)
    cluster.delete_data(EMPTIED)
    start_in_group(cluster, [1, 2, 3, 4, 5], MAJORITY_GROUP_ID)
    start_in_group(cluster, [6], MINORITY_GROUP_ID)
    cluster.wait_for_learners(4, 6)
    cluster.run_command("recover", "--abandon", "r7", "--timeout", "30s", "--out", "recovery.pem")
    cluster.stop_replicas([2])  # This only makes the partition start between r6's acceptance and the first batch.
    log_step(format_output(cluster.run_command("request", "submit", "recovery.pem", "--timeout", "30s")))
    add_filter_rule(f"meta skgid {MAJORITY_GROUP_ID} tcp dport 7706-7707 drop")
    add_filter_rule(f"meta skgid {MINORITY_GROUP_ID} tcp dport 7701-7705 drop")
    start_in_group(cluster, [2], MAJORITY_GROUP_ID)
    wait_until("five members serve", lambda: cluster.get_status().get("serving", 0) >= 5)
    log_step(f"the recovered cluster has issued serial number {host.issue_certificate('kept')}")

    if not IS_CONTROL:
        start_in_group(cluster, [7], MINORITY_GROUP_ID)
    time.sleep(15)  # This exceeds stalledRecoveryTimeout.
    log_step(f"sizes: { {report['name']: report['size'] for report in cluster.list_reports()} }")
    remove_filter_rules()
    if IS_CONTROL:
        cluster.wait_until_serving(6)
        start_in_group(cluster, [7], MINORITY_GROUP_ID)
        time.sleep(3)
    wait_until("r6 serves or exits", lambda: cluster.processes["r6"].poll() is not None or cluster.get_serving_status(6))
    if cluster.processes["r6"].poll() is None:
        return False, "r6 serves the recovered log"
    cluster.print_log_tail("r6", 3)
    cluster.start_replicas([6])
    is_serving = bool(poll_until(lambda: cluster.get_serving_status(6), 10))
    return True, f"r6, which was not abandoned, has exited; it serves after a restart: {is_serving}; {cluster.read_log('r6').splitlines()[-1]}"


run_scenario(check_lagging_member)
