"""`log mirror --repair` copies a damaged partial bundle over the intact <bundle>.last, the only good copy of its entries.

One bit of the partial bundle before a gap is flipped. With --control no file is damaged.
"""
from pathlib import Path

from operator_lib import LOG_ADDRESS, SHORT_RETENTION_FLAGS, run_logged_command, wait_until_pruned
from restore_lib import IS_CONTROL, Cluster, run_scenario


def check_repair(cluster: Cluster) -> tuple[bool, str]:
    cluster.create_cluster(*SHORT_RETENTION_FLAGS)
    host = cluster.join_host("h1")
    index = host.issue_certificate("p1", service="payments")
    cluster.update_mirror()
    cluster.append_entries(host, 140)
    wait_until_pruned(index)
    cluster.run_command("log", "mirror", "mirror", "--log", LOG_ADDRESS)
    partial = max(Path(cluster.get_path("mirror/tile/entries/000.p")).iterdir(), key=lambda path: int(path.name))
    if not IS_CONTROL:
        content = bytearray(partial.read_bytes())
        content[0] ^= 0x40  # the length of the first entry
        partial.write_bytes(content)
    cluster.run_command("log", "get", index, "--log", "mirror")
    repair = run_logged_command(cluster, "log", "mirror", "mirror", "--repair", "--log", LOG_ADDRESS)
    exit_code = run_logged_command(cluster, "log", "get", index, "--log", "mirror").returncode
    return exit_code != 0, f"log get read entry {index} from the mirror; --repair exits with {repair.returncode}, and log get then with {exit_code}"


run_scenario(check_repair)
