"""`log mirror --repair` copies a narrower partial bundle over the intact <bundle>.last, the only copy of its later entries.

The mirror has partial bundles from two runs before a gap, and has lost the wider one. With --control no file is lost.
"""
from pathlib import Path

from operator_lib import LOG_ADDRESS, SHORT_RETENTION_FLAGS, run_logged_command, wait_until_pruned
from restore_lib import IS_CONTROL, Cluster, format_output, run_scenario


def check_repair(cluster: Cluster) -> tuple[bool, str]:
    cluster.create_cluster(*SHORT_RETENTION_FLAGS)
    host = cluster.join_host("h1")
    first_size = cluster.update_mirror()
    index = host.issue_certificate("p1", service="payments")
    cluster.update_mirror()
    cluster.append_entries(host, 140)
    wait_until_pruned(index)
    cluster.run_command("log", "mirror", "mirror", "--log", LOG_ADDRESS)
    for partial in Path(cluster.get_path("mirror/tile/entries/000.p")).iterdir():
        if int(partial.name) > max(first_size, index) and not IS_CONTROL:
            partial.unlink()
    cluster.run_command("log", "get", index, "--log", "mirror")
    repair = run_logged_command(cluster, "log", "mirror", "mirror", "--repair", "--log", LOG_ADDRESS)
    result = run_logged_command(cluster, "log", "get", index, "--log", "mirror")
    return result.returncode != 0, (f"log get read entry {index} from the mirror; --repair exits with {repair.returncode}, "
                                    f"and log get then with {result.returncode}: {format_output(result, 100)}")


run_scenario(check_repair)
