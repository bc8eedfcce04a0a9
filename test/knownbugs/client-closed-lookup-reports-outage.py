"""A Go client is closed during an outage. Six seconds later, with the quorum back, the program looks up a name.

The error must match ErrClosed. With --control there is no outage.
"""
import signal
import subprocess
import time

from client_lib import build_probe
from restore_lib import IS_CONTROL, Cluster, HarnessError, run_scenario


def check_lookup_error(cluster: Cluster) -> tuple[bool, str]:
    probe = build_probe(cluster)
    cluster.create_cluster()
    host = cluster.join_host("h1")
    paused_replicas = [] if IS_CONTROL else [cluster.processes[name] for name in ("r5", "r6", "r7")]
    with subprocess.Popen([probe, "look-up-after-close", "web"], env=cluster.build_environment(host.name), stdin=subprocess.PIPE, stdout=subprocess.PIPE, text=True) as process:
        if process.stdout.readline() != "cached\n":
            raise HarnessError("the first lookup has failed")
        for replica in paused_replicas:
            replica.send_signal(signal.SIGSTOP)
        time.sleep(10)
        process.stdin.close()
        time.sleep(2)
        for replica in paused_replicas:
            replica.send_signal(signal.SIGCONT)
        result = process.stdout.readline()
    if not result:
        raise HarnessError(f"the probe exited with {process.returncode}")
    return "is_closed=false" in result, f"lookup after Close: {result}"


run_scenario(check_lookup_error)
