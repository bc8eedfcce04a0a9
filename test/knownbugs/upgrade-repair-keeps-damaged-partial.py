"""`log mirror --repair` exits with 0 and leaves a damaged partial bundle of an earlier checkpoint.

With --control the damaged partial bundle is that of the latest checkpoint.
"""
import signal
import time
from pathlib import Path

from operator_lib import run_logged_command
from restore_lib import IS_CONTROL, Cluster, run_scenario


def check_repair(cluster: Cluster) -> tuple[bool, str]:
    cluster.create_cluster()
    host = cluster.join_host("h1")
    earlier_size = cluster.update_mirror()
    host.issue_certificate("p1")
    cluster.stop_replicas([4, 5, 6, 7], signal.SIGKILL)  # the log no longer grows
    time.sleep(2)
    mirror_arguments = ("log", "mirror", "mirror", "--skip-members", *cluster.list_log_flags())
    latest_size = cluster.run_json(*mirror_arguments)["size"]
    path = Path(cluster.get_path("mirror/tile/entries/000.p", str(latest_size if IS_CONTROL else earlier_size)))
    intact = path.read_bytes()
    path.write_bytes(intact[:-1] + bytes([intact[-1] ^ 1]))
    result = run_logged_command(cluster, *mirror_arguments, "--repair")
    is_damaged = path.exists() and path.read_bytes() != intact
    return is_damaged, f"--repair exits with {result.returncode}, and 000.p/{path.name} is {'still' if is_damaged else 'not'} damaged"


run_scenario(check_repair)
