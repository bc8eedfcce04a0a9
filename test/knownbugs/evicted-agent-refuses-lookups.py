"""An agent with a dropped head and no dropped link refuses lookups and does not repeat a lost withdrawal, if it is paused during 17 recoveries.

With --control there are 16 recoveries, so the latest records include the first.
"""
# Timing-dependent.
import signal
import time

from evicted_lib import run_recoveries
from restore_lib import Cluster, poll_until, run_scenario, wait_until


def check_agent(cluster: Cluster) -> tuple[bool, str]:
    cluster.create_cluster()
    host, observer = cluster.join_host("h1"), cluster.join_host("h2")
    host.write_config({"withdrawn": "10.0.0.9:1"})
    host.start_agent()
    cluster.update_mirror()
    host.write_config({"db": "10.0.0.1:1"})
    host.signal_agent(signal.SIGHUP)
    wait_until("the reload has taken effect", lambda: host.resolve_service("withdrawn") == [] and host.resolve_service("db"))
    time.sleep(1)  # The agent receives the receipt of the withdrawal.
    host.signal_agent(signal.SIGSTOP)
    run_recoveries(cluster)
    host.signal_agent(signal.SIGCONT)
    observer.write_config({})
    observer.start_agent()
    poll_until(lambda: host.resolve_service("db") and observer.resolve_service("withdrawn") == [], 40)
    addresses, withdrawn_addresses = host.resolve_service("db"), observer.resolve_service("withdrawn")
    print(host.get_readiness())
    host.stop_agent()
    host.start_agent()
    print(f"after a restart of h1, db is {host.resolve_service('db')} and withdrawn is {host.resolve_service('withdrawn')}")
    return not addresses or withdrawn_addresses != [], f"h1 resolves db to {addresses}; h2 resolves withdrawn to {withdrawn_addresses}, expected []"


run_scenario(check_agent)
