"""An abandoned replica with dropped entries and no dropped epoch link neither exits nor catches up if it has missed 17 recoveries, and serves the dropped log.

With --control there are 16 recoveries, so the latest records include the first.
"""
# Timing-dependent.
from evicted_lib import run_recoveries
from restore_lib import Cluster, fetch_url, poll_until, run_scenario


def check_replica(cluster: Cluster) -> tuple[bool, str]:
    cluster.create_cluster()
    cluster.update_mirror()
    cluster.run_command("group", "set", "lost", "--service", "web")
    run_recoveries(cluster)
    cluster.start_replicas([6])
    if poll_until(lambda: cluster.processes["r6"].poll() is not None, 25):
        return False, f"r6 has exited: {cluster.read_log('r6').splitlines()[-1]}"
    cluster.print_log_tail("r6")
    status_code, checkpoint = fetch_url("http://127.0.0.1:7726/checkpoint")
    return not cluster.get_serving_status(6), f"r6 runs after 25 s, and its /checkpoint has status {status_code}: {checkpoint[:100]!r}"


run_scenario(check_replica)
