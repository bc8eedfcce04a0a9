"""The endpoints of a dead process stay in DNS for more than 30 s if they have many leaves.

Trigger: the killed process has 12,000 instances with 64 tags each. With --control it has 1,000. Another host has a live instance of the service.
"""
# Timing-dependent.
import time

from names_lib import IS_CONTROL, Cluster, list_addresses, run_check, wait_until

INSTANCE_COUNT, MAX_DELAY, LIVE_ADDRESS = 1000 if IS_CONTROL else 12000, 30, "10.3.0.1"


def check(cluster: Cluster) -> tuple[bool, str]:
    executable = cluster.build_go_program("tagged_instances.go.txt")
    cluster.start_dev()
    large, other = cluster.join_host("large"), cluster.join_host("other")
    cluster.register_endpoints([("web", "live", f"{LIVE_ADDRESS}:80")], other.config_path)
    process = cluster.start_process("fill", [executable, large.config_path, str(INSTANCE_COUNT)])
    wait_until(lambda: "ready" in cluster.read_log("fill"), 240, "the registrations")
    time.sleep(30)  # A process that has just started gets more time.
    process.kill()
    killed_at = time.monotonic()
    wait_until(lambda: list_addresses("web.svc") == [LIVE_ADDRESS], 120, "the withdrawal")
    delay = time.monotonic() - killed_at
    return delay > MAX_DELAY, f"the last of {INSTANCE_COUNT} dead endpoints leaves DNS after {delay:.0f} s"


run_check(check)
