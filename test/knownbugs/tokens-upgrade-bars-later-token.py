"""A token that was created after a host's revocation no longer admits the reinstalled host once the state version is raised to 3.

With --control the state version is raised before the revocation.
"""
from known_lib import is_refused
from restore_lib import IS_CONTROL, Cluster, format_output, run_scenario


def check_later_token(cluster: Cluster) -> tuple[bool, str]:
    cluster.create_cluster(program=cluster.build_previous_release("17dd522"))
    cluster.upgrade_replicas()
    cluster.join_host("h1")
    if IS_CONTROL:
        cluster.run_command("parameters", "set", "--state-version", 3)
    cluster.run_command("host", "revoke", "h1")
    cluster.run_command("token", "create", "all", "--uses", 100, "--out", "later.token")
    if not IS_CONTROL:
        cluster.run_command("parameters", "set", "--state-version", 3)
    result = cluster.run_command("host", "join", "--token", "later.token", "--name", "h1", "--datacenter", "site1", machine="reinstalled", check=False)
    return is_refused(result), f"host join with a token from after the revocation exited with {result.returncode}: {format_output(result)}"


run_scenario(check_later_token)
