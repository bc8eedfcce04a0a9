"""`token list` shows tokens with uses and time left that admit no host, because their authors were removed.

One token is a removed operator's, and one a replaced admin's. With --control both authors stay.
"""
from operator_lib import run_logged_command
from restore_lib import IS_CONTROL, Cluster, run_scenario


def check_token_list(cluster: Cluster) -> tuple[bool, str]:
    cluster.create_cluster()
    for name in ("deploy", "dave"):
        cluster.run_command("key", "generate", name + ".key")
    cluster.run_command("operator", "set", "deploy", "--key", "deploy.pub", "--service", "web")
    cluster.run_command("group", "set", "web", "--service", "web")
    cluster.run_command("token", "create", "web", "--uses", 100, "--out", "web.token", "--operator-key", "deploy.key")
    if not IS_CONTROL:
        cluster.run_command("operator", "remove", "deploy")
        cluster.run_command("admin", "set", "--admin", "bob.pub", "--admin", "carol.pub", "--admin", "dave.pub")
    unusable_groups = []
    for token in cluster.run_json("token", "list", "--admin-key", "bob.key")["tokens"] or []:
        group = token["group"]
        join = run_logged_command(cluster, "host", "join", "--token", group + ".token", "--name", group, "--datacenter", "site1", machine=group)
        if join.returncode == 3:
            unusable_groups.append(group)
    return bool(unusable_groups), f"the listed tokens that are refused are those of the groups {sorted(unusable_groups)}"


run_scenario(check_token_list)
