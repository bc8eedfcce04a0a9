"""Shared code of the logtime-* scripts: r1 leads, and dates batches by a clock whose offset stays within max_clock_skew (30 s)."""
import os
import signal
import subprocess
import time
from pathlib import Path

from loop_lib import Cluster, HarnessError, log_step, wait_until

OFFSET_SECONDS = 28


def set_clock_offset(cluster: Cluster, seconds: int) -> None:
    Path(cluster.directory, "offset.new").write_text(f"{seconds}s")
    os.replace(Path(cluster.directory, "offset.new"), Path(cluster.directory, "offset"))
    time.sleep(0.3)


def start_leader_with_clock_offset(cluster: Cluster) -> None:
    """Restarts r1 with `septet-fleet liar`, without any behaviour, and restarts each other leader until r1 leads."""
    set_clock_offset(cluster, 0)
    replica = cluster[1]
    replica.stop(signal.SIGTERM)
    with open(replica.log_path, "a") as log_file:
        replica.process = subprocess.Popen([cluster.program + "-fleet", "liar", "--config", replica.config_path,
                                            "--clock-offset-file", Path(cluster.directory, "offset")],
                                           stderr=log_file, group=replica.group_id, env=dict(os.environ, GOMAXPROCS="2"))
    cluster.processes.append(replica.process)
    for _ in range(14):
        cluster.wait_for_margin(2)
        leader = cluster[int(wait_until("a leader", lambda: cluster.get_status().get("leader"))[1:])]
        if leader is replica:
            return
        leader.stop(signal.SIGTERM)
        leader.start()
    raise HarnessError("expected r1 to lead")


def require_leader(cluster: Cluster) -> None:
    if (leader := cluster.get_status().get("leader")) != "r1":
        raise HarnessError(f"the leader is {leader}, expected r1")


def stop_log_time(cluster: Cluster) -> None:
    """Has r1 date one batch ahead and all later ones behind, so that the log's time and age stay for 2 * OFFSET_SECONDS."""
    require_leader(cluster)
    set_clock_offset(cluster, OFFSET_SECONDS)
    cluster.run_checked("name", "register", "clock", "--instance", "first", "--address", "10.0.0.2:443", config=cluster.host_config)
    set_clock_offset(cluster, -OFFSET_SECONDS)
    log_step(f"r1 has dated a batch {OFFSET_SECONDS} s ahead, and its clock is now {OFFSET_SECONDS} s behind")
