"""`log mirror` exits with 0 after a failed request for /recoveries, and an audit of that mirror reports a signed loss as a fork.

The mirror reads a replica's log through a proxy that answers one request with 503. With --control no request fails.
"""
from operator_lib import LOST_RECEIPT, lose_certificate, parse_events, run_logged_command, start_log_proxy
from restore_lib import IS_CONTROL, Cluster, HarnessError, run_scenario


def check_mirror(cluster: Cluster) -> tuple[bool, str]:
    cluster.create_cluster()
    lose_certificate(cluster, cluster.join_host("h1"))
    mirror = run_logged_command(cluster, "log", "mirror", "new-mirror", "--log", start_log_proxy(None if IS_CONTROL else "/recoveries"))
    if mirror.returncode == 4:
        return False, "log mirror reports the failed request"
    audit = run_logged_command(cluster, "audit", "--once", "--json", "--skip-members", "--head", LOST_RECEIPT, "--log", "new-mirror")
    for event in parse_events(audit, "misbehaviour"):
        return True, f"log mirror exits with {mirror.returncode}, and an audit of the mirror reports a {event['kind']} by correct members"
    if not parse_events(audit, "loss"):
        raise HarnessError("the audit reports neither a loss nor a fork")
    return False, "the mirror has the record of the recovery"


run_scenario(check_mirror)
