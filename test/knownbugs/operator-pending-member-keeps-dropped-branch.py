"""A pending member that holds dropped entries neither exits nor catches up, if the admins repeat the change right after the recovery.

With --control they repeat it 3 s later.
"""
# Timing-dependent.
import json
import random
import shutil
import time

from restore_lib import IS_CONTROL, Cluster, fetch_url, poll_until, run_scenario, wait_until

ATTEMPT_COUNT = 10  # Each recovery uses one of the 12 key rotations in the quota of a member.


def check_pending_member(cluster: Cluster) -> tuple[bool, str]:
    def add_members() -> int:
        """Returns the index of the change, which stays pending because r9 never starts."""
        return cluster.run_json("member", "add", "r8/member.toml", "r9/member.toml", "--timeout", "30s")["index"]

    def has_entry(index: int) -> bool:
        status_code, body = fetch_url("http://127.0.0.1:7768/status.json")
        return status_code == 200 and json.loads(body)["size"] > index

    cluster.create_cluster()
    for number in (8, 9):
        cluster.init_replica(number)
    for attempt in range(1, ATTEMPT_COUNT + 1):
        cluster.update_mirror()
        index = add_members()
        cluster.start_replicas([8])
        wait_until("r8 has copied the log", lambda: has_entry(index))
        cluster.restore_replicas()
        time.sleep(1 + random.random())  # r8 fetches the recovery records once a second while its peers are silent.
        cluster.run_command("recover", "--accept-loss", "--timeout", "30s")
        wait_until("7 members serve", cluster.get_serving_status, interval=0.02)
        time.sleep(3 if IS_CONTROL else 0)
        index = add_members()
        if not poll_until(lambda: cluster.processes["r8"].poll() is not None or has_entry(index), 30):
            return True, f"in attempt {attempt}, r8 runs and lacks entry {index} after 30 s: {cluster.read_log('r8').splitlines()[-1]}"
        cluster.stop_replicas([8])
        shutil.rmtree(cluster.get_path("r8"))
        cluster.init_replica(8)
        cluster.run_command("member", "cancel", "--timeout", "30s")
        time.sleep(1)  # The cancellation starts a resharing.
    return False, f"r8 has exited or caught up in all {ATTEMPT_COUNT} attempts"


run_scenario(check_pending_member)
