"""A mirror of a pruned log replaces its only snapshot, so no auditor can replay the entries that it still holds.

The mirror starts after the replicas have pruned, and misses no later entry. With --control it starts before they prune.
"""
from operator_lib import LOG_ADDRESS, SHORT_RETENTION_FLAGS, run_logged_command, wait_until_pruned
from restore_lib import IS_CONTROL, Cluster, run_scenario


def check_mirror_replay(cluster: Cluster) -> tuple[bool, str]:
    cluster.create_cluster(*SHORT_RETENTION_FLAGS)
    host = cluster.join_host("h1")
    cluster.append_entries(host, 120)
    if IS_CONTROL:
        cluster.update_mirror()
    wait_until_pruned(0)
    index = host.issue_certificate("p1", service="payments")
    cluster.update_mirror()
    cluster.run_command("audit", "--once", "--skip-members", "--dir", "first-audit", "--log", "mirror")
    cluster.run_command("log", "search", "payments", "--dir", "first-audit")
    cluster.append_entries(host, 130)
    cluster.update_mirror()
    wait_until_pruned(index)
    run_logged_command(cluster, "log", "mirror", "mirror", "--log", LOG_ADDRESS)
    cluster.run_command("log", "get", index, "--log", "mirror")
    audit = run_logged_command(cluster, "audit", "--once", "--skip-members", "--dir", "second-audit", "--watch", "payments", "--log", "mirror")
    search = run_logged_command(cluster, "log", "search", "payments", "--dir", "second-audit")
    return search.returncode != 0, (f"the mirror holds the certificate at index {index}; a new audit of it with --watch exits with {audit.returncode}, "
                                    f"and log search with {search.returncode}")


run_scenario(check_mirror_replay)
