"""After one `member replace`, a mirror that is younger than two sevenths of key_rotation_interval cannot restore the cluster.

A seventh of the interval is 10 s here, and a day by default. With --control no member is replaced.
"""
import time

from operator_lib import run_logged_command
from restore_lib import IS_CONTROL, Cluster, HarnessError, Host, format_output, log_step, run_scenario, wait_until

PHASE_SECONDS = 10


def count_rotations(cluster: Cluster, number: int) -> int:
    return int(cluster.read_log(f"r{number}").count("rotated signing key"))


def wait_for_rotation(cluster: Cluster, host: Host, number: int) -> None:
    """Commits requests meanwhile, so that the log's age follows the time."""
    initial_count = count_rotations(cluster, number)

    def has_rotated() -> bool:
        cluster.append_entries(host, 1)
        return count_rotations(cluster, number) > initial_count
    wait_until(f"r{number} has rotated its key", has_rotated, 8 * PHASE_SECONDS)


def check_recent_mirror(cluster: Cluster) -> tuple[bool, str]:
    cluster.create_cluster("--key-rotation-interval", f"{7 * PHASE_SECONDS}s")
    host, numbers = cluster.join_host("h1"), [1, 2, 3, 4, 5, 6, 7]
    if not IS_CONTROL:
        cluster.init_replica(8)
        cluster.start_replicas([8])
        cluster.run_command("member", "replace", "r4", "r8/member.toml")
        wait_until("r8 is a member", lambda: any(report["name"] == "r8" for report in cluster.list_reports()))
        cluster.stop_replicas([4])
        numbers = [1, 2, 3, 5, 6, 7, 8]
    cluster.wait_until_serving()
    wait_for_rotation(cluster, host, 3)
    time.sleep(PHASE_SECONDS / 2)
    counts, mirror_time = {number: count_rotations(cluster, number) for number in numbers}, time.monotonic()
    cluster.update_mirror()
    wait_for_rotation(cluster, host, 1)
    time.sleep(2)
    cluster.stop_replicas(numbers)
    mirror_age = (time.monotonic() - mirror_time) / PHASE_SECONDS
    if mirror_age >= 2:
        raise HarnessError(f"the mirror's age is {mirror_age:.1f} sevenths of the interval, expected less than 2")
    rotated = [number for number in numbers if count_rotations(cluster, number) > counts[number]]
    rotated_names = ",".join(f"r{number}" for number in rotated)
    log_step(f"{rotated_names} have rotated since the mirror")

    cluster.delete_data(numbers)
    remaining = [number for number in numbers if number not in rotated]
    for number in remaining:
        cluster.run_command("log", "restore", f"r{number}/data", "--log", "mirror")
    cluster.start_replicas(remaining)
    cluster.wait_for_learners(len(remaining), len(remaining))
    result = run_logged_command(cluster, "recover", "--accept-loss", "--abandon", rotated_names, "--timeout", "30s")
    summary = f"{rotated_names} rotated within {mirror_age:.1f} sevenths of the interval after the mirror"
    if result.returncode != 0 and len(rotated) <= 2:
        raise HarnessError(format_output(result))
    if result.returncode != 0:
        return True, f"{summary}; recover exits with {result.returncode}: {format_output(result)}"
    cluster.wait_until_serving(len(remaining))
    return False, f"{summary}, and the restored cluster serves"


run_scenario(check_recent_mirror)
