"""A resumed auditor skips pruned entries and exits with 0 if its earlier pass ran while the cluster had no quorum.

With --control the earlier pass runs with a quorum.
"""
from operator_lib import LOG_ADDRESS, SHORT_RETENTION_FLAGS, parse_events, run_logged_command, wait_until_pruned
from restore_lib import IS_CONTROL, Cluster, run_scenario

AUDIT_ARGUMENTS = ("audit", "--once", "--json", "--timeout", "2s", "--watch", "payments", "--log", LOG_ADDRESS)


def check_resumed_audit(cluster: Cluster) -> tuple[bool, str]:
    cluster.create_cluster(*SHORT_RETENTION_FLAGS)
    host = cluster.join_host("h1")
    stopped_numbers = () if IS_CONTROL else (5, 6, 7)
    cluster.stop_replicas(stopped_numbers)
    run_logged_command(cluster, *AUDIT_ARGUMENTS)
    cluster.run_command("log", "search", "--all")  # the pass has replayed the log and saved its state
    cluster.start_replicas(stopped_numbers)
    cluster.wait_until_serving()
    index = host.issue_certificate("p1", service="payments")
    cluster.append_entries(host, 120)
    wait_until_pruned(index)
    audit = run_logged_command(cluster, *AUDIT_ARGUMENTS)
    return audit.returncode == 0, (f"the resumed auditor exits with {audit.returncode}, with {len(parse_events(audit, 'alert'))} alerts "
                                   f"for the watched certificate at index {index}")


run_scenario(check_resumed_audit)
