"""After a restore from a mirror that lacks the record of a recovery, the members accept a mirror of the branch which that recovery dropped.

With --control the mirror is updated again once the first recovery is complete.
"""
# Timing-dependent.
import signal

from restore_lib import ALL_REPLICAS, IS_CONTROL, Cluster, HarnessError, fetch_url, format_output, run_scenario, wait_until
from skips_lib import restore_mirror


def get_checkpoint_size() -> int:
    status_code, body = fetch_url("http://127.0.0.1:7721/checkpoint")
    return int(body.split()[1]) if status_code == 200 else 0


def check_dropped_mirror(cluster: Cluster) -> tuple[bool, str]:
    cluster.create_cluster()
    restored_size = cluster.update_mirror()
    host = cluster.join_host("h1")
    cluster.update_mirror("dropped")
    restore_mirror(cluster, ALL_REPLICAS)
    cluster.start_process("first", "recover", "--accept-loss")
    wait_until("a batch has committed", lambda: get_checkpoint_size() > restored_size, interval=0.003)
    cluster.stop_replicas((5, 6, 7), signal.SIGKILL)
    cluster.run_command("log", "mirror", "mirror", *cluster.list_log_flags(), "--timeout", "4s", check=False)
    cluster.start_replicas((5, 6, 7))
    cluster.wait_until_serving()
    if IS_CONTROL:
        cluster.update_mirror()
    restore_mirror(cluster, ALL_REPLICAS)
    cluster.recover_cluster("--accept-loss")
    restore_mirror(cluster, ALL_REPLICAS, "dropped")
    result = cluster.run_command("recover", "--accept-loss", "--timeout", "30s", check=False)
    if "an earlier recovery has dropped" in result.stderr:
        return False, "the members refuse the mirror of the dropped branch"
    if result.returncode != 0:
        raise HarnessError(f"recover exits with {result.returncode}: {format_output(result)}")
    cluster.wait_until_serving()
    return True, f"the dropped branch serves, and a host that only it has enrolled gets a certificate at index {host.issue_certificate('after')}"


run_scenario(check_dropped_mirror)
