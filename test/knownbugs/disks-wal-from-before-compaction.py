"""A replica whose WAL is replaced by a copy from before its last compaction votes on with the same key.

Its log is current, as when only the file is restored, or `log` is a link to another volume. The control takes the copy after the compaction.
"""
import os
import shutil
import subprocess

from core_lib import IS_CONTROL, REPLICA_NUMBERS, Cluster, require, run_script

MAX_STORM_COUNT = 12


def check(cluster: Cluster) -> tuple[bool, str]:
    wal, backup = cluster.get_path(7, "data", "wal"), cluster.get_path(7, "old-wal")

    def back_up_wal() -> None:
        cluster.stop(7)
        shutil.copy(wal, backup)
        cluster.start(7)
        cluster.require_healthy()

    cluster.initialize()
    cluster.boot()
    back_up_wal()
    with open(wal, "rb") as first_wal:  # a compaction replaces the file
        for _ in range(MAX_STORM_COUNT):
            subprocess.run([cluster.program_directory / "septet-fleet", "storm", "--instances", "10000", "--hosts", "20", "--key-type", "rsa2048"],
                           env=cluster.environment, capture_output=True, check=True, timeout=120)
            if is_compacted := wal.stat().st_ino != os.fstat(first_wal.fileno()).st_ino:
                break
    require(is_compacted, "a compaction of the WAL")
    if IS_CONTROL:
        back_up_wal()
    cluster.issue("first")
    cluster.stop(*REPLICA_NUMBERS)  # a peer that keeps running holds a later vote, which proves the rollback
    shutil.copy(backup, wal)
    log_length = len(cluster.read_log(7))
    cluster.start(*REPLICA_NUMBERS)
    require(cluster.wait_until_ready(7, 60), "r7 to be ready")
    cluster.issue("second")
    cluster.require_healthy()
    output = cluster.read_log(7)[log_length:]
    print(output)
    if "data was lost" in output:
        return False, "r7 has noticed the old WAL and rejoined as a learner"
    return True, "r7 votes from the old WAL with the same key, and the margin is 2"


run_script(check)
