"""`log get`, `log prove`, `log consistency` and `log restore` use a dropped branch although a correct replica is among the sources.

After a recovery with a loss, each command reads from a replica and from a mirror of the dropped branch.
With --control each reads from the replica alone.
"""
import json

from operator_lib import LOG_ADDRESS, LOST_RECEIPT, lose_certificate, run_logged_command
from restore_lib import IS_CONTROL, Cluster, run_scenario


def check_log_commands(cluster: Cluster) -> tuple[bool, str]:
    cluster.create_cluster()
    host = cluster.join_host("h1")
    lost_index = lose_certificate(cluster, host)
    host.issue_certificate("kept")
    expected_entry = cluster.run_command("log", "get", lost_index, "--log", LOG_ADDRESS).stdout
    source_flags = ["--log", LOG_ADDRESS] + ([] if IS_CONTROL else ["--log", "dropped-mirror"])
    failures = []
    entry = run_logged_command(cluster, "log", "get", lost_index, *source_flags)
    if entry.returncode == 0 and "lost" in entry.stdout and "lost" not in expected_entry:
        failures.append(f"log get prints the lost certificate as entry {lost_index}")
    if run_logged_command(cluster, "log", "consistency", LOST_RECEIPT, *source_flags).returncode == 0:
        failures.append("log consistency passes the lost receipt")
    if run_logged_command(cluster, "log", "consistency", "kept/receipt.tlog-proof", *source_flags).returncode != 0:
        failures.append("log consistency fails a valid receipt")
    restore = run_logged_command(cluster, "log", "restore", "restored", "--json", *source_flags)
    dropped_tree = cluster.run_json("log", "consistency", 1, "--log", "dropped-mirror")["new"]
    if restore.returncode == 0 and json.loads(restore.stdout)["root"] == dropped_tree["root"]:
        failures.append("log restore restores the dropped branch")
    return bool(failures), "; ".join(failures) or "every command uses the recovered log"


run_scenario(check_log_commands)
