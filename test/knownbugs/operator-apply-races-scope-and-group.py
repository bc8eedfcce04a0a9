"""`septet apply` fails for a policy file that adds one service to both an operator and a group which that operator has set.

With --control the two tables are applied from separate files, the operator first.
"""
# Timing-dependent.
from pathlib import Path

from restore_lib import IS_CONTROL, Cluster, HarnessError, format_output, run_scenario

ATTEMPT_COUNT = 10


def check_apply(cluster: Cluster) -> tuple[bool, str]:
    cluster.create_cluster()
    failure_count = 0
    for name in (f"team{index}" for index in range(ATTEMPT_COUNT)):
        cluster.run_command("key", "generate", f"{name}.key")
        cluster.run_command("operator", "set", name, "--key", f"{name}.pub", "--service", "billing")
        cluster.run_command("group", "set", name, "--service", "billing", "--operator-key", f"{name}.key")
        fields = f'name = "{name}"\nservices = ["billing", "invoices"]\n'
        tables = [f'[[operator]]\n{fields}key = "{name}.pub"\n', f"[[group]]\n{fields}"]
        for policy in tables if IS_CONTROL else ["".join(tables)]:
            Path(cluster.get_path("policy.toml")).write_text(policy)
            result = cluster.run_command("apply", "policy.toml", "--timeout", "30s", check=False)
            if "outside its scope" in result.stdout:
                failure_count += 1
            elif result.returncode != 0:
                raise HarnessError(f"apply exits with {result.returncode}: {format_output(result)}")
    return failure_count > 0, f"{failure_count} of {ATTEMPT_COUNT} consistent policies are refused with the advice to delete the group"


run_scenario(check_apply)
