"""A replica whose disk is full does not prune after the admins shorten the retention, which its runbook offers as a remedy.

Control: the same filler, which leaves 8 MiB free, so that the replica never becomes read-only.
"""
import os

from core_lib import IS_CONTROL, Cluster, require, run_script, wait_until

FULL_NUMBER, OTHER_NUMBER = 3, 1
# Enough for a snapshot, and for a whole file of 65,536 entries before it.
ENTRY_COUNT = 102_000
FREED_LENGTH = 8 << 20


def get_first_index(cluster: Cluster, number: int) -> int:
    status, _, body = cluster.fetch_from_log(number, "/first-index")
    return int(body) if status == 200 else 0


def check_pruning(cluster: Cluster) -> tuple[bool, str]:
    data_path = cluster.get_path(FULL_NUMBER, "data")
    cluster.mount_tmpfs(data_path, "250m")
    cluster.initialize("--cert-lifetime", "20s", "--max-clock-skew", "2s")
    cluster.boot()
    for _ in range(3):
        cluster.append_entries(ENTRY_COUNT // 3)
    require(wait_until(lambda: any(path.suffix != ".tmp" for path in (data_path / "snapshots").iterdir()), 60), "a snapshot")
    cluster.require_healthy()
    prunable_length = (data_path / "log/entries/0000000").stat().st_size
    require(prunable_length + FREED_LENGTH > 18 << 20, f"enough prunable entries, not {prunable_length} bytes")

    if IS_CONTROL:
        with open(data_path / "filler", "wb") as filler:
            os.posix_fallocate(filler.fileno(), 0, os.statvfs(data_path).f_bavail * os.statvfs(data_path).f_frsize - FREED_LENGTH)
    else:
        filler_path = cluster.fill_file_system(data_path)
        require(wait_until(lambda: "serving only reads" in cluster.read_log(FULL_NUMBER), 30), f"r{FULL_NUMBER} to be read-only")
        os.truncate(filler_path, filler_path.stat().st_size - FREED_LENGTH)
    cluster.run("parameters", "set", "--retention", "20s")
    require(wait_until(lambda: get_first_index(cluster, OTHER_NUMBER) >= 65536, 90), f"r{OTHER_NUMBER} to prune")
    has_pruned = wait_until(lambda: get_first_index(cluster, FULL_NUMBER) >= 65536 and cluster.is_ready(FULL_NUMBER), 40)
    return not has_pruned, (f"r{OTHER_NUMBER} starts at entry {get_first_index(cluster, OTHER_NUMBER)}, and r{FULL_NUMBER} at {get_first_index(cluster, FULL_NUMBER)}; "
                            f"r{FULL_NUMBER} is ready: {cluster.is_ready(FULL_NUMBER)}; pruning frees {prunable_length >> 20} MiB beside {FREED_LENGTH >> 20} free ones")


run_script(check_pruning)
