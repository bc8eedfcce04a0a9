"""The members of a site that returns rotate their keys at once, so a mirror that is under a day old cannot restore the cluster.

The rotation interval is 70 s in place of a week. With --control the site stays up.
"""
# Timing-dependent.
import time

from loop_lib import IS_CONTROL, Cluster, HarnessError, run_scenario, wait_until
from operator_lib import recover_cluster, restore_replicas, update_mirror

PHASE_SECONDS = 10


def wait_for_rotation(cluster: Cluster, name: str, initial_keys: dict[str, str]) -> None:
    wait_until(f"the key rotation of {name}", lambda: cluster.get_member(name)["signing_key"] != initial_keys[name], 80)


def check_late_rotations(cluster: Cluster) -> tuple[bool, str]:
    cluster.start("--key-rotation-interval", f"{7 * PHASE_SECONDS}s")
    initial_keys = {member["name"]: member["signing_key"] for member in cluster.get_status()["replicas"]}
    site = [] if IS_CONTROL else [cluster[5], cluster[6]]
    for replica in site:
        replica.stop()
    deadline = time.monotonic() + 3.5 * PHASE_SECONDS  # r7, r6, r5 and r4 are due after 1, 2, 3 and 4 phases.
    while time.monotonic() < deadline:
        cluster.issue_certificate()
        time.sleep(0.5)
    update_mirror(cluster)
    mirror_time = time.monotonic()
    for replica in site:
        replica.start()
    while time.monotonic() < deadline + 0.6 * PHASE_SECONDS:
        cluster.issue_certificate()
        time.sleep(0.5)
    for name in ("r6", "r5", "r4"):
        wait_for_rotation(cluster, name, initial_keys)
    time.sleep(1)
    age_in_phases = (time.monotonic() - mirror_time) / PHASE_SECONDS
    if age_in_phases >= 2:
        raise HarnessError(f"the mirror's age is {age_in_phases:.1f} phases, expected less than 2")
    restore_replicas(cluster)
    error = recover_cluster(cluster)
    return bool(error), f"a mirror with an age of {age_in_phases:.1f} sevenths of the interval: {error or 'it restores the cluster'}"


run_scenario(check_late_rotations)
