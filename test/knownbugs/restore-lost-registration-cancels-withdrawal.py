"""A recovery loses an agent's withdrawal, and another program registers the instance. A second recovery loses that registration.

With --control the registration is for another instance.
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
    host.signal_agent(signal.SIGSTOP)
    cluster.restore_replicas()
    cluster.recover_cluster("--accept-loss")
    cluster.update_mirror("second-mirror")
    host.run_command("name", "register", "other" if IS_CONTROL else "web", "--instance", "h1", "--address", "10.0.0.4:80")
    wait_until("the observer resolves the recovered names", lambda: observer.resolve_service("api") == [])
    host.signal_agent(signal.SIGCONT)
    wait_until("the agent has repeated the registration of api", lambda: observer.resolve_service("api"))
    time.sleep(3)  # The agent must search the log for a later registration.

    cluster.restore_replicas("second-mirror")
    cluster.recover_cluster("--accept-loss")
    cluster.append_entries(observer, 1)
    wait_until("the recovered log has api", lambda: observer.resolve_service("filler") and observer.resolve_service("api"))
    if poll_until(lambda: observer.resolve_service("web") == [], 30):
        return False, "the agent has repeated the withdrawal"
    cluster.print_log_tail("h1")
    addresses = wait_until("web resolves", lambda: observer.resolve_service("web"))
    return True, f"30 s after the agent repeated its lost registration, the withdrawn service resolves to {addresses}, expected no address"


run_scenario(check_repeated_withdrawal)
