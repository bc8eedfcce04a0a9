"""An agent removes an instance under state version 3. After a restore of a backup with state version 2 it must repeat the removal.

With --control the backup has state version 3.
"""
import os
import signal
import time

from restore_lib import IS_CONTROL, Cluster, poll_until, run_scenario, wait_until
from senders_lib import restart_agent, start_observer


def check_repeated_withdrawal(cluster: Cluster) -> tuple[bool, str]:
    cluster.create_cluster(program=cluster.build_previous_release())
    cluster.upgrade_replicas()
    cluster.raise_state_version()
    os.remove(cluster.get_path("all.token"))  # A token of state version 1 admits no host now.
    cluster.run_command("token", "create", "all", "--uses", 100, "--out", "all.token")
    if IS_CONTROL:
        cluster.run_command("parameters", "set", "--state-version", 3)
    host = cluster.join_host("h1")
    host.write_config({"kept": "10.0.0.1:80", "removed": "10.0.0.1:81"})
    host.start_agent()
    time.sleep(2)  # The checkpoint must cover the registrations.
    cluster.update_mirror()
    if not IS_CONTROL:
        cluster.run_command("parameters", "set", "--state-version", 3)
    restart_agent(host, is_reboot=False)  # Its next request has a head with state version 3.
    host.write_config({"kept": "10.0.0.1:80"})
    host.signal_agent(signal.SIGHUP)
    wait_until("the agent has withdrawn the endpoint", lambda: "endpoint withdrawn" in cluster.read_log("h1"))
    cluster.restore_replicas()
    cluster.recover_cluster("--accept-loss")
    observer = start_observer(cluster)
    if poll_until(lambda: observer.resolve_service("removed") == [], 35):
        return False, "the agent has repeated the withdrawal"
    return True, f"35 s after the recovery the removed instance resolves to {observer.resolve_service('removed')}"


run_scenario(check_repeated_withdrawal)
