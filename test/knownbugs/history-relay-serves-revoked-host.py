"""While the two replicas of a remote site are partitioned from their peers, a relay gives a revoked host fresh names, also on new connections.

With --control no replica is partitioned.
"""
import time

from history_lib import create_placed_cluster, partition_replicas
from restore_lib import IS_CONTROL, Cluster, fetch_url, format_output, log_step, run_scenario, wait_until

ADMISSION_LIFETIME = 60


def check_revoked_host(cluster: Cluster) -> tuple[bool, str]:
    create_placed_cluster(cluster, ["site1"] * 3 + ["site2"] * 2 + ["site3"] * 2)
    relay, revoked = cluster.join_host("relay"), cluster.join_host("revoked")
    cluster.start_process("relay", "relay", "--listen", "127.0.0.1:7750", "--status-listen", "127.0.0.1:7751", machine=relay.name)
    wait_until("the relay is ready", lambda: fetch_url("http://127.0.0.1:7751/readyz")[0] == 200)
    revoked.write_config({}, 'relays = ["127.0.0.1:7750"]')
    if not IS_CONTROL:
        partition_replicas([6, 7], range(1, 6))
    cluster.run_command("host", "revoke", revoked.name, "--keep-token", "--timeout", "30s")
    time.sleep(ADMISSION_LIFETIME + 10)

    relay.run_command("name", "register", "later", "--instance", "i1", "--address", "10.0.0.9:443", "--timeout", "30s")
    result = revoked.run_command("name", "lookup", "later", check=False)
    log_step(f"the lookup exited with {result.returncode}: {format_output(result)}")
    if "10.0.0.9" in result.stdout:
        return True, "a host has read a name that was registered 70 s after its revocation"
    return False, "the revoked host's lookup is refused"


run_scenario(check_revoked_host)
