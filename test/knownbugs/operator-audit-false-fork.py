"""One failed request for /recoveries makes the auditor record a signed loss as a fork by correct members.

The auditor has --skip-members, and reads a replica's log through a proxy that answers one request with 503.
With --control no request fails.
"""
from operator_lib import LOST_RECEIPT, lose_certificate, parse_events, run_logged_command, start_log_proxy
from restore_lib import IS_CONTROL, Cluster, HarnessError, run_scenario


def check_audit(cluster: Cluster) -> tuple[bool, str]:
    cluster.create_cluster()
    lose_certificate(cluster, cluster.join_host("h1"))
    proxy_address = start_log_proxy(None if IS_CONTROL else "/recoveries")
    run_logged_command(cluster, "audit", "--once", "--json", "--skip-members", "--head", LOST_RECEIPT, "--log", proxy_address)
    later_audit = run_logged_command(cluster, "audit", "--once", "--json", "--head", LOST_RECEIPT, *cluster.list_log_flags())
    for event in parse_events(later_audit, "misbehaviour"):
        return True, f"a later audit with all members still reports a {event['kind']} by {len(event['culprits'])} correct members"
    if not parse_events(later_audit, "loss"):
        raise HarnessError("the later audit reports neither a loss nor a fork")
    return False, "the auditor reports the signed loss and writes no evidence"


run_scenario(check_audit)
