"""`septet apply` refuses a file that moves a service from an operator's scope to a group which that operator has set.

With --control the two tables are applied from separate files, the group first.
"""
from pathlib import Path

from restore_lib import IS_CONTROL, Cluster, HarnessError, format_output, run_scenario

ATTEMPT_COUNT = 20


def check_apply(cluster: Cluster) -> tuple[bool, str]:
    cluster.create_cluster()
    failure_count = 0
    for index in range(ATTEMPT_COUNT):
        name = f"team{index}"
        cluster.run_command("key", "generate", f"{name}.key")
        cluster.run_command("operator", "set", name, "--key", f"{name}.pub", "--service", "billing", "--service", "invoices")
        cluster.run_command("group", "set", name, "--service", "billing", "--operator-key", f"{name}.key")
        operator_fields = "absent = true" if index % 2 else f'key = "{name}.pub"\nservices = ["billing"]'
        tables = [f'[[group]]\nname = "{name}"\nservices = ["billing", "invoices"]\n', f'[[operator]]\nname = "{name}"\n{operator_fields}\n']
        for policy in tables if IS_CONTROL else ["".join(tables)]:
            Path(cluster.get_path("policy.toml")).write_text(policy)
            cluster.run_command("apply", "policy.toml", "--dry-run")
            cluster.run_command("apply", "policy.toml", "--timeout", "30s", check=False)
            retry = cluster.run_command("apply", "policy.toml", "--timeout", "30s", check=False)
            if "outside its scope" in retry.stdout:
                failure_count += 1
            elif retry.returncode != 0:
                raise HarnessError(f"apply exits with {retry.returncode}: {format_output(retry)}")
    return failure_count > 0, f"{failure_count} of {ATTEMPT_COUNT} policies pass the dry run and are still refused by the second apply"


run_scenario(check_apply)
