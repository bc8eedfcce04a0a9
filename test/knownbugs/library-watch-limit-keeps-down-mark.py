"""A program at the limit of watches never clears its down mark, if one of them started during a rotation of the host key.

With --control that watch is omitted.
"""
import signal
import time

from library_lib import Probe, format_query
from restore_lib import IS_CONTROL, Cluster, poll_until, run_scenario, wait_until

# Timing-dependent.


def check_endpoint_return(cluster: Cluster) -> tuple[bool, str]:
    cluster.create_cluster()
    program, observer = (Probe(cluster, cluster.join_host(name).name, "heartbeats") for name in ("h1", "h2"))
    program.run_command("identity", "web", "10.0.0.1:1")
    observer.run_command("identity", "web", "10.0.0.2:1")

    def has_both_endpoints() -> bool:
        return observer.run_command("resolve", format_query("web")) == ["10.0.0.1:1", "10.0.0.2:1"]
    wait_until("both endpoints resolve", has_both_endpoints)
    for index in range(2045):  # The client has three watches of its own.
        program.run_command("watch", format_query(f"service-{index}"))
    time.sleep(2)
    program.run_command("rotate")
    time.sleep(0.2)
    if not IS_CONTROL:
        program.run_command("watch", format_query("last"))
    time.sleep(2)
    program.process.send_signal(signal.SIGSTOP)
    wait_until("the program is marked down", lambda: observer.run_command("resolve", format_query("web")) == ["10.0.0.2:1"], 80)
    program.process.send_signal(signal.SIGCONT)
    if poll_until(has_both_endpoints, 30):
        return False, "the endpoint has returned"
    return True, f"30 s after SIGCONT the program's own fresh lookup of web returns {program.run_command('resolve', format_query('web'))}, without 10.0.0.1:1"


run_scenario(check_endpoint_return)
