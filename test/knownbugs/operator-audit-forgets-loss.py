"""A proven loss is forgotten once the receipt that proved it is replaced.

The auditor reads a directory of receipts. After it has reported the loss, the host replaces the lost certificate and its receipt.
With --control the receipt stays.
"""
import os
import shutil

from operator_lib import LOST_RECEIPT, lose_certificate, parse_events, run_logged_command
from restore_lib import IS_CONTROL, Cluster, HarnessError, run_scenario


def check_later_audit(cluster: Cluster) -> tuple[bool, str]:
    cluster.create_cluster()
    host = cluster.join_host("h1")
    lose_certificate(cluster, host)
    os.mkdir(cluster.get_path("receipts"))
    shutil.copy(cluster.get_path(LOST_RECEIPT), cluster.get_path("receipts"))
    arguments = ("audit", "--once", "--json", "--head", "receipts", *cluster.list_log_flags())
    first_audit = run_logged_command(cluster, *arguments)
    if first_audit.returncode != 6 or not parse_events(first_audit, "loss"):
        raise HarnessError("the first audit does not report the loss")
    if not IS_CONTROL:
        host.issue_certificate("lost")
        shutil.copy(cluster.get_path(LOST_RECEIPT), cluster.get_path("receipts"))
    exit_code = run_logged_command(cluster, *arguments).returncode
    return exit_code != 6, f"the first audit proves a loss and exits with 6; the same command in the same directory then exits with {exit_code}"


run_scenario(check_later_audit)
