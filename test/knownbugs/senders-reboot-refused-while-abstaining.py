"""Five hosts lose power, and one reboots with another address. Its endpoint must change within 30 s of the previous agent's death.

With --control the other four hosts keep running.
"""
import signal
import time

from restore_lib import IS_CONTROL, Cluster, poll_until, run_scenario
from senders_lib import change_sender_id


def check_takeover(cluster: Cluster) -> tuple[bool, str]:
    cluster.create_cluster()
    hosts = [cluster.join_host(f"h{number}") for number in range(1, 6)]
    for number, host in enumerate(hosts, 1):
        host.write_config({f"web{number}": f"10.0.0.{number}:80"})
        host.start_agent()
    for host in hosts[:1] if IS_CONTROL else hosts:
        host.stop_agent(signal.SIGKILL)
    killed_at, host = time.monotonic(), hosts[0]
    change_sender_id(host)
    host.write_config({"web1": "10.0.1.1:80"})
    host.start_agent(wait=False)
    if poll_until(lambda: host.resolve_service("web1") == ["10.0.1.1"], 75):
        delay = time.monotonic() - killed_at
        return delay > 32, f"the new address resolves {delay:.1f} s after the previous agent's death"
    cluster.print_log_tail("h1", 1)
    return True, f"75 s after the reboot web1 resolves to {host.resolve_service('web1')}, expected 10.0.1.1; agent is ready: {host.is_ready()}"


run_scenario(check_takeover)
