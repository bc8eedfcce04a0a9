"""Status and doctor must not report a member as reachable and healthy if nothing listens at its logged address (O5, O7).

The logged addresses of r1 to r5 are set to ports that are closed. The admin's `replicas` still has the addresses of the genesis, and
a host that joins afterwards gets the logged ones. As many members as the margin shows are then stopped. Control: no address changes.
"""
import os
import signal
import time

from loop_lib import IS_CONTROL, Cluster, get_last_line, log_step, run_scenario


def check_margin(cluster: Cluster) -> tuple[bool, str]:
    cluster.start()
    for number in () if IS_CONTROL else range(1, 6):
        cluster.run_checked("member", "set-address", f"r{number}", f"127.0.0.1:{7750 + number}", "--timeout", "30s")
    cluster.run_checked("token", "create", "all", "--out", "later.token")
    cluster.host_config = os.path.join(cluster.directory, "later", "septet.toml")
    os.makedirs(os.path.dirname(cluster.host_config))
    cluster.run_checked("host", "join", "--token", "later.token", "--name", "h2", "--datacenter", "dc1", "--timeout", "30s", config=cluster.host_config)
    time.sleep(5)
    cluster.print_status()
    margin, doctor = cluster.get_status()["margin"], cluster.run_command("doctor", "--strict")
    log_step(f"septet doctor --strict exits with {doctor.returncode}:\n{doctor.stdout}")
    for number in (7, 6)[:max(margin, 0)]:
        cluster[number].stop(signal.SIGTERM)
    result = cluster.issue_certificate("15s")
    return result.returncode != 0, (f"the margin is {margin} and doctor --strict exits with {doctor.returncode}; with that many members stopped, "
                                    f"cert issue exits with {result.returncode}: {get_last_line(result)}")


run_scenario(check_margin)
