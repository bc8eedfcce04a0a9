"""A member's key rotation during `septet log checkpoint` makes that command wait for its timeout, and report a lost quorum.

The commands lose some packets, which only widens the interval between their calls. Control: the shares are refreshed, which ends no epoch.
"""
# Timing-dependent.
import subprocess
import time

from history_lib import drop_packets, mark_connections, restore_packets, start_program
from loop_lib import IS_CONTROL, Cluster, HarnessError, run_scenario

CLIENT_GROUP_ID, LOSS_PERCENT = 53001, 25
COPY_COUNT, MAX_CHANGE_COUNT = 40, 14


def start_copies(cluster: Cluster) -> list[subprocess.Popen]:
    processes = []
    for _ in range(COPY_COUNT):
        arguments = [cluster.program, "log", "checkpoint", "--timeout", "15s"]
        processes.append(start_program(cluster, arguments, cluster.admin_config, group=CLIENT_GROUP_ID, stdout=subprocess.DEVNULL, stderr=subprocess.PIPE))
        time.sleep(0.02)
    return processes


def check_checkpoints(cluster: Cluster) -> tuple[bool, str]:
    cluster.start()
    mark_connections([CLIENT_GROUP_ID])
    for number in range(MAX_CHANGE_COUNT):
        drop_packets(f"ct mark {CLIENT_GROUP_ID} ct direction original numgen random mod 100 < {LOSS_PERCENT}")
        processes = start_copies(cluster)
        cluster.run_checked(*(("shares", "refresh") if IS_CONTROL else ("member", "rotate", f"r{number % 7 + 1}")))
        time.sleep(1)
        restore_packets()
        for process in processes:
            error = process.communicate()[1].strip()
            if "epoch is not in the local epoch chain" in error:
                return True, f"change {number + 1}: exit code {process.returncode}, {error}"
            if process.returncode != 0:
                raise HarnessError(f"septet log checkpoint exited with {process.returncode}: {error}")
    return False, f"all {COPY_COUNT * MAX_CHANGE_COUNT} commands succeeded"


run_scenario(check_checkpoints)
