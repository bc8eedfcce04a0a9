"""Over a slow link, safe-to-stop judges an earlier membership although every member reports a later epoch.

r8 and r9 are added, so the quorum is 6, and then fail. The operator's connections have a round trip of 0.7 s; those
between the replicas have no delay. Control: the operator's connections have no delay either.
"""
import time

from loop_lib import IS_CONTROL, Cluster, log_step, run_scenario, wait_until
from members_lib import DelayProxies

ONE_WAY_DELAY = 0.35


def check_verdict(cluster: Cluster) -> tuple[bool, str]:
    proxies = DelayProxies(cluster)
    cluster.start()
    added = [cluster.create_replica(8), cluster.create_replica(9)]
    for replica in added:
        replica.start()
    cluster.run_checked("member", "add", *(replica.member_path for replica in added))
    wait_until("nine healthy members", lambda: cluster[1].get_status().get("margin") == 3)
    for replica in added:
        replica.stop()
    time.sleep(8)
    proxies.new_connection_delay = 0 if IS_CONTROL else ONE_WAY_DELAY
    result = cluster.run_command("replica", "safe-to-stop", "r6", "r7", "--spare", "0", "--timeout", "1s")
    log_step(f"safe-to-stop exits with {result.returncode}: {result.stdout}{result.stderr}")
    proxies.new_connection_delay = 0
    if result.returncode != 0:
        return False, f"safe-to-stop r6 r7 --spare 0 exits with {result.returncode}"
    cluster[6].stop()
    cluster[7].stop()
    exit_code = cluster.issue_certificate().returncode
    return exit_code != 0, f"with r6 and r7 stopped, cert issue exits with {exit_code}; safe-to-stop had said: {result.stdout.strip()}"


run_scenario(check_verdict)
