"""A Go program takes over an instance from the agent. The agent restarts once during the overlap, and is then stopped.

The endpoint must stay in DNS, since the program has registered it and sends heartbeats. With --control the agent does not restart.
"""
import time

from restore_lib import IS_CONTROL, Cluster, run_scenario
from senders_lib import build_probe, check_endpoint_after_exit, start_observer, start_probe


def check_live_endpoint(cluster: Cluster) -> tuple[bool, str]:
    build_probe(cluster)
    cluster.create_cluster()
    host, observer = cluster.join_host("h1"), start_observer(cluster)
    host.write_config({"web": "10.0.0.1:80"})
    host.start_agent()
    start_probe(host, "program")
    if not IS_CONTROL:
        host.stop_agent()
        host.start_agent()
    time.sleep(6)  # The agent is ready before its registration commits.
    return check_endpoint_after_exit(observer, ["h1"], "program")


run_scenario(check_live_endpoint)
