"""An agent withdraws an instance, and then requests it with an address outside its grant, which the cluster refuses. A recovery loses the withdrawal.

With --control the refused request is for another service.
"""
import signal
import time

from restore_lib import IS_CONTROL, Cluster, poll_until, run_scenario, wait_until


def check_repeated_withdrawal(cluster: Cluster) -> tuple[bool, str]:
    cluster.create_cluster()
    host, observer = cluster.join_host("h1"), cluster.join_host("h2")
    host.write_config({"web": "10.0.0.2:80"})
    observer.write_config({})
    host.start_agent()
    observer.start_agent()
    wait_until("web resolves", lambda: observer.resolve_service("web"))
    cluster.update_mirror()

    host.write_config({"api": "10.0.0.3:80"})
    host.signal_agent(signal.SIGHUP)
    wait_until("api has replaced web", lambda: observer.resolve_service("web") == [] and observer.resolve_service("api"))
    time.sleep(2)  # The agent must receive both receipts.
    host.write_config({"api": "10.0.0.3:80", "other" if IS_CONTROL else "web": "192.0.2.1:80"})
    host.signal_agent(signal.SIGHUP)
    wait_until("the cluster refuses 192.0.2.1", lambda: "unauthorized" in cluster.read_log("h1"))
    cluster.restore_replicas()
    cluster.recover_cluster("--accept-loss")
    cluster.append_entries(observer, 1)
    wait_until("the recovered log has api", lambda: observer.resolve_service("filler") and observer.resolve_service("api"))
    if poll_until(lambda: observer.resolve_service("web") == [], 30):
        return False, "the agent has repeated the withdrawal"
    cluster.print_log_tail("h1")
    addresses = wait_until("web resolves", lambda: observer.resolve_service("web"))
    return True, f"30 s after the agent repeated its lost registration, the withdrawn service resolves to {addresses}, expected no address"


run_scenario(check_repeated_withdrawal)
