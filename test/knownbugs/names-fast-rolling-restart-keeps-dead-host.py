"""The endpoint of a dead host must leave DNS within 30 s, also during a rolling restart without pauses (N13).

The restart is the loop of docs/operations.md: each replica stops as soon as `septet replica safe-to-stop` permits it.
Control: the same restart with a pause of 5 s after each replica.
"""
# Timing-dependent.
import concurrent.futures
import time

import names_lib as lib

MAX_REMOVAL_DELAY, OBSERVATION_DURATION, RESTART_DELAY = 30, 80, 12


def restart_replicas(cluster: lib.Cluster, killed_at: float) -> None:
    time.sleep(RESTART_DELAY)
    for number in range(1, 8):
        member = f"r{number}"
        cluster.run_septet("replica", "safe-to-stop", member, "--timeout", "60s")
        print(f"{time.monotonic() - killed_at:.1f} s: restarting {member}")
        cluster.stop_replica(member)
        cluster.start_replica(member)
        time.sleep(5 if lib.IS_CONTROL else 0)


def check_removal(cluster: lib.Cluster) -> tuple[bool, str]:
    cluster.start_dev()
    cluster.register_endpoints([("web", "other", "10.0.0.9:80")])
    host = cluster.join_host("h1")
    host.write_config(lib.format_service("web", "w1", "10.0.0.1:80"))
    host.start_agent()
    lib.wait_until(lambda: lib.list_addresses("web.svc") == ["10.0.0.1", "10.0.0.9"], 30, "both endpoints")
    time.sleep(3)
    host.agent.kill()
    killed_at = time.monotonic()
    with concurrent.futures.ThreadPoolExecutor(1) as executor:
        restarts = executor.submit(restart_replicas, cluster, killed_at)
        delay = lib.measure_removal("web.svc", "10.0.0.1", killed_at, OBSERVATION_DURATION)
        restarts.result()
    if delay is None:
        return True, f"the dead host's endpoint is still in DNS after {OBSERVATION_DURATION} s"
    return delay > MAX_REMOVAL_DELAY, f"the dead host's endpoint left DNS after {delay:.1f} s"


lib.run_check(check_removal)
