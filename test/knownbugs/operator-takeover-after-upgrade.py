"""After an upgrade, `group set` gives its services to the hosts of an operator that took the group's name under state version 1.

With --control the operator sets the group under state version 2.
"""
from operator_lib import run_logged_command
from restore_lib import IS_CONTROL, Cluster, run_scenario


def check_takeover(cluster: Cluster) -> tuple[bool, str]:
    cluster.create_cluster(program=cluster.build_previous_release())
    cluster.run_command("key", "generate", "dev.key")
    cluster.run_command("operator", "set", "dev", "--key", "dev.pub", "--service", "dev-*")
    cluster.upgrade_replicas()
    if IS_CONTROL:
        cluster.raise_state_version()
    cluster.run_command("group", "set", "payments", "--service", "dev-test", "--operator-key", "dev.key")
    cluster.run_command("token", "create", "payments", "--out", "dev.token", "--operator-key", "dev.key")
    host = cluster.join_host("dev-1", token="dev.token")
    if not IS_CONTROL:
        cluster.raise_state_version()
    change = run_logged_command(cluster, "group", "set", "payments", "--service", "payments")
    issuance = run_logged_command(cluster, "cert", "issue", "payments", "--instance", "p1", "--out", "p1", machine=host.name)
    return issuance.returncode == 0, f"group set exits with {change.returncode}, and cert issue for payments on the operator's host with {issuance.returncode}"


run_scenario(check_takeover)
