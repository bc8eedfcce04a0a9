"""With slow links a membership does not activate, although all its members run and hold the log, and the cluster issues.

Every connection has a round trip of 1.2 s while r8 is to replace r7. Control: the round trip is 0.3 s.
"""
# Timing-dependent.
import time

from loop_lib import IS_CONTROL, Cluster, poll_until, run_scenario
from members_lib import DelayProxies

ONE_WAY_DELAY = 0.15 if IS_CONTROL else 0.6
ACTIVATION_TIMEOUT = 70


def check_activation(cluster: Cluster) -> tuple[bool, str]:
    proxies = DelayProxies(cluster)
    cluster.start()
    added = cluster.create_replica(8)
    proxies.delay = ONE_WAY_DELAY
    time.sleep(5)
    added.start()
    cluster.run_checked("member", "replace", "r7", added.member_path, "--timeout", "40s")
    start_time = time.monotonic()
    if poll_until(lambda: cluster[7].get_status().get("phase") == "retired", ACTIVATION_TIMEOUT, 1):
        return False, f"the change activated after {time.monotonic() - start_time:.0f} s"
    status, added_status = cluster[1].get_status(), added.get_status()
    return True, (f"after {ACTIVATION_TIMEOUT} s the ceremony waits for {status.get('ceremony_waiting_for')}; the margin is {status['margin']}; "
                  f"r1 and r8 have the sizes {status['size']} and {added_status['size']}; cert issue exits with {cluster.issue_certificate('30s').returncode}")


run_scenario(check_activation)
