"""After unequal clocks step back, the replicas renew certificates that are not yet valid, and issuance stops."""
# Timing-dependent.
import os
import time

from restore_lib import ALL_REPLICAS, IS_CONTROL, PROGRAM, Cluster, poll_until, run_scenario

SLOW_REPLICAS = (5, 6, 7)
TIMEOUT_SECONDS = 10


def set_clock_offsets(cluster: Cluster, offset_seconds: int) -> None:
    """SLOW_REPLICAS are 20 s behind offset_seconds, within the max_clock_skew of 30 s."""
    for number in ALL_REPLICAS:
        with open(cluster.get_path("offset"), "w") as file:
            file.write(f"{offset_seconds - 20 * (number in SLOW_REPLICAS)}s")
        os.rename(cluster.get_path("offset"), cluster.get_path(f"offset{number}"))


def restart_replicas(cluster: Cluster, numbers: tuple[int, ...]) -> None:
    """Runs correct replicas whose wall clocks have an offset."""
    cluster.stop_replicas(numbers)
    for number in numbers:
        cluster.start_process(f"r{number}", "liar", "--config", f"r{number}/replica.toml", "--clock-offset-file", f"offset{number}", program=PROGRAM + "-fleet")


def check_clock_step(cluster: Cluster) -> tuple[bool, str]:
    cluster.create_cluster()
    host = cluster.join_host("host")
    set_clock_offsets(cluster, 600)
    restart_replicas(cluster, ALL_REPLICAS)
    cluster.wait_until_serving()
    host.issue_certificate("before")
    set_clock_offsets(cluster, 600 if IS_CONTROL else 550)
    time.sleep(2)
    start_time = time.monotonic()
    has_issued = poll_until(lambda: host.run_command("cert", "issue", "web", "--instance", "after", "--out", "after", "--timeout", "4s", check=False).returncode == 0, TIMEOUT_SECONDS)
    elapsed_seconds = time.monotonic() - start_time
    print(cluster.run_command("status").stdout)
    renewal_count = cluster.read_log("r5").count("renewed transport certificate")
    return not has_issued, f"has_issued is {has_issued} after {elapsed_seconds:.0f} s; r5 has renewed {renewal_count} times in 2 starts"


run_scenario(check_clock_step)
