"""After a partition has ended, a new call on a healthy cluster fails at once with an unknown outcome.

A datacenter with one replica is cut off for longer than Config.Validity, and one call of its client fails meanwhile.
Control: the client makes no call during the partition.
"""
# Timing-dependent.
from client_lib import run_test
from requests_lib import run_with_identifiable_replica

run_test(lambda cluster: run_with_identifiable_replica(cluster, "stale_head"))
