"""Two new worker processes of one instance replace three old ones. Then the later of the new workers exits too.

The endpoint must stay in DNS, since the other has registered it and sends heartbeats. With --control there are two old workers.
"""
from restore_lib import IS_CONTROL, Cluster, run_scenario
from senders_lib import build_probe, check_endpoint_after_exit, start_observer, start_probe


def check_live_endpoint(cluster: Cluster) -> tuple[bool, str]:
    build_probe(cluster)
    cluster.create_cluster()
    host, observer = cluster.join_host("h1"), start_observer(cluster)
    old_names = [f"old{index}" for index in range(2 if IS_CONTROL else 3)]
    for name in [*old_names, "new0", "new1"]:
        start_probe(host, name)
    return check_endpoint_after_exit(observer, [*old_names, "new1"], "new0")


run_scenario(check_live_endpoint)
