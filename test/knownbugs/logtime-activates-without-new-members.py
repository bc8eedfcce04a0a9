"""While the log's time stands still, a membership change activates although both of its new members are down.

The leader dates one batch 28 s ahead and the later ones 28 s behind. r8 and r9 are to replace r6 and r7. r5 is down during the
ceremony, r8 and r9 acknowledge and then fail, and r5 returns 10 s later. Control: the leader's clock is right.
"""
import time

from logtime_lib import start_leader_with_clock_offset, stop_log_time
from loop_lib import IS_CONTROL, Cluster, poll_until, run_scenario


def check_activation(cluster: Cluster) -> tuple[bool, str]:
    cluster.start()
    start_leader_with_clock_offset(cluster)
    added = [cluster.create_replica(8), cluster.create_replica(9)]
    cluster.run_checked("member", "replace", "r6", added[0].member_path, "r7", added[1].member_path)
    cluster.wait_for_ceremony(["r8", "r9"])
    cluster[5].stop()
    if not IS_CONTROL:
        stop_log_time(cluster)
    for replica in added:
        replica.start()
    cluster.wait_for_ceremony(["r5"])
    time.sleep(9)  # The others delay their acknowledgements for 5 s.
    for replica in added:
        replica.stop()
    time.sleep(10)
    cluster[5].start()
    is_activated = poll_until(lambda: "r8" in cluster.list_member_names(), 20, 1)
    time.sleep(4)
    cluster.print_status()
    if not is_activated:
        return False, "the change stays pending while r8 and r9 are down"
    cluster[4].stop()
    return True, (f"the change activated although r8 and r9 had been down for over 10 s; after r4 stopped, with 6 of the 7 old members running, "
                  f"cert issue exits with {cluster.issue_certificate().returncode}")


run_scenario(check_activation)
