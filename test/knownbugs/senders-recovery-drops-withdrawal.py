"""An agent reboots after a backup, and then removes an instance. After a restore of that backup it must repeat the removal.

With --control the agent restarts with the same sender ID.
"""
# Timing-dependent.
import signal
import time

from restore_lib import IS_CONTROL, Cluster, poll_until, run_scenario, wait_until
from senders_lib import restart_agent, start_observer


def check_repeated_withdrawal(cluster: Cluster) -> tuple[bool, str]:
    cluster.create_cluster()
    host = cluster.join_host("h1")
    host.write_config({"kept": "10.0.0.1:80", "removed": "10.0.0.1:81"})
    host.start_agent()
    time.sleep(2)  # The checkpoint must cover the registrations.
    cluster.update_mirror()
    restart_agent(host, is_reboot=not IS_CONTROL)
    time.sleep(30)  # The previous sender is marked down.
    host.write_config({"kept": "10.0.0.1:80"})
    host.signal_agent(signal.SIGHUP)
    wait_until("the agent has withdrawn the endpoint", lambda: "endpoint withdrawn" in cluster.read_log("h1"))
    cluster.restore_replicas()
    cluster.recover_cluster("--accept-loss")
    observer = start_observer(cluster)
    if poll_until(lambda: observer.resolve_service("removed") == [], 70):
        return False, "the agent has repeated the withdrawal"
    cluster.print_log_tail("h1")
    return True, f"70 s after the recovery the removed instance resolves to {observer.resolve_service('removed')}; agent is ready: {host.is_ready()}"


run_scenario(check_repeated_withdrawal)
