"""One stale replica makes a call fail at once if the host's clock is behind.

The nearest replica is cut off from its peers for longer than Config.Validity, and the client reaches all seven.
The replicas' clocks are 40 s ahead of the host's. Control: they are 1 s ahead.
"""
# Timing-dependent.
from client_lib import IS_CONTROL, Cluster, run_test
from requests_lib import run_with_identifiable_replica


def run_program(cluster: Cluster) -> tuple[bool, str]:
    cluster.environment["IS_CLOCK_TEST"] = "1"
    return run_with_identifiable_replica(cluster, "stale_head", "1s" if IS_CONTROL else "40s")


run_test(run_program)
