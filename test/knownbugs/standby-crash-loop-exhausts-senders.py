"""Eight Go programs of one host restart as soon as they have registered, within the default rate limit.

No registration may be refused, since at most eight processes run. With --control each start uses another address, which keeps no standby.
"""
# Timing-dependent.
import concurrent.futures
import subprocess
import time

from restore_lib import IS_CONTROL, Cluster, run_scenario
from standby_lib import build_probe

INSTANCE_COUNT, START_COUNT = 8, 150


def check_registrations(cluster: Cluster) -> tuple[bool, str]:
    probe = build_probe(cluster)
    cluster.create_cluster()
    host = cluster.join_host("h1")

    def run_crash_loop(number: int) -> list[str]:
        results = []
        for start_index in range(START_COUNT):
            arguments = [probe, "register", f"i{number}", f"10.0.0.{number + 1}:{80 + start_index * IS_CONTROL}"]
            with subprocess.Popen(arguments, env=cluster.build_environment(host.name), stdout=subprocess.PIPE, stderr=subprocess.STDOUT, text=True) as process:
                results.append(process.stdout.readline())
                process.kill()
        return results
    started_at = time.monotonic()
    with concurrent.futures.ThreadPoolExecutor(INSTANCE_COUNT) as executor:
        errors = [line for results in executor.map(run_crash_loop, range(INSTANCE_COUNT)) for line in results if line != "registered\n"]
    summary = f"{len(errors)} of {INSTANCE_COUNT * START_COUNT} starts in {time.monotonic() - started_at:.0f} s failed: {errors[:1]}"
    return any("has endpoints of" in error for error in errors), summary


run_scenario(check_registrations)
