"""A replica whose /checkpoint is first read while its disk is full serves a smaller one after a restart.

Nothing reads r7's /checkpoint before the disk fills, so the file served-head does not exist. The control reads it once, at the start.
"""
# Timing-dependent.
import json
import time

from core_lib import IS_CONTROL, Cluster, require, run_script, wait_until


def check(cluster: Cluster) -> tuple[bool, str]:
    data_directory = cluster.get_path(7, "data")

    def is_read_only() -> bool:
        cluster.fill_file_system(data_directory)
        return bool(cluster.get_replica_status(7).get("phase") == "read-only")

    cluster.mount_tmpfs(data_directory)
    cluster.initialize()
    cluster.boot()
    if IS_CONTROL:
        require(cluster.get_checkpoint_size(7), "a checkpoint")
    time.sleep(2)
    index = json.loads(cluster.issue("first").stdout)["index"]
    time.sleep(0.05)
    require(wait_until(is_read_only, 30, 0.001), "r7 to be read-only")
    size_before = require(cluster.get_checkpoint_size(7), "a checkpoint on a full disk")
    cluster.stop(7)
    cluster.fill_file_system(data_directory)
    cluster.start(7)
    # A start truncates the preallocated tails of the WAL and the journal. Filling again takes that space too.
    require(wait_until(is_read_only, 30, 0.001), "r7 to be read-only after its restart")
    time.sleep(3)
    size_after = require(cluster.get_checkpoint_size(7), "a checkpoint after the restart")
    print(*(line for line in cluster.read_log(7).splitlines() if "served checkpoint" in line), sep="\n")
    return size_after < size_before, f"certificate at index {index}; /checkpoint has size {size_before}, and {size_after} after a restart"


run_script(check)
