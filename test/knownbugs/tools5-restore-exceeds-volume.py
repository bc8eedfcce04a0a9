"""`septet log restore` copies every entry that the mirror has ever stored, so it fails on a volume that holds all that the replica has ever needed.

The mirror follows the log from the genesis. With --control the restore is from a mirror that started after the load.
"""
# Timing-dependent.
import json
import os
import shutil
import signal
import subprocess
import time

from operator_lib import IS_CONTROL, Cluster, HarnessError, format_output, log_step, run_scenario, wait_until

SPARE_MIB = 24
# The registration count, the instance count and the metadata value count: about 130 MB, and just over the rest of one file of entries.
LARGE_ENTRIES, SMALL_ENTRIES = (23_000, 40, 15), (41_000, 900, 0)


def build_load_program(cluster: Cluster) -> str:
    program, overlay_path = cluster.get_path("register-many"), cluster.get_path("overlay.json")
    with open(overlay_path, "w") as file:
        json.dump({"Replace": {"cmd/register-many/main.go": os.path.join(os.path.dirname(os.path.abspath(__file__)), "tools5_register_many.go.txt")}}, file)
    subprocess.run(["go", "build", "-buildvcs=false", "-overlay", overlay_path, "-o", program, "./cmd/register-many"], check=True)
    return program


def run_load(cluster: Cluster, program: str, arguments: tuple[int, int, int]) -> int:
    """Returns the largest number of bytes that the volume of r1 has held meanwhile."""
    load = cluster.start_process("load", cluster.get_path("h1", "septet.toml"), *arguments, program=program)
    peak_bytes = 0
    while load.poll() is None:
        peak_bytes = max(peak_bytes, shutil.disk_usage(cluster.get_path("r1", "data")).used)
        time.sleep(0.2)
    if load.returncode != 0:
        raise HarnessError(f"the load has exited with {load.returncode}")
    log_step(f"committed {arguments[0]} registrations; r1 has used at most {peak_bytes >> 20} MiB")
    return peak_bytes


def check_restore_size(cluster: Cluster) -> tuple[bool, str]:
    program, data_directory = build_load_program(cluster), cluster.get_path("r1", "data")
    cluster.create_cluster("--cert-lifetime", "10s", "--max-clock-skew", "2s", "--retention", "10s")
    cluster.stop_replicas([1])
    os.rename(data_directory, data_directory + ".disk")
    os.mkdir(data_directory)
    subprocess.run(["mount", "-t", "tmpfs", "-o", "size=512m,mode=700", "tmpfs", data_directory], check=True)
    shutil.copytree(data_directory + ".disk", data_directory, dirs_exist_ok=True)
    cluster.start_replicas([1])
    cluster.wait_until_healthy()
    cluster.stop_replicas([6, 7])  # to save CPU time
    cluster.run_command("group", "set", "all", "--service", "*", "--network", "10.0.0.0/8", "--operations-per-minute", 10_000_000)
    cluster.join_host("h1")
    cluster.start_process("timer", "-c", f"while sleep 1; do {cluster.program} log mirror mirror {' '.join(cluster.list_log_flags())}; done", program="bash")

    peak_bytes = run_load(cluster, program, LARGE_ENTRIES)
    peak_bytes = max(peak_bytes, run_load(cluster, program, SMALL_ENTRIES))
    wait_until("r1 has pruned its first file of entries", lambda: not os.path.exists(os.path.join(data_directory, "log", "entries", "0000000")))
    peak_bytes = max(peak_bytes, run_load(cluster, program, LARGE_ENTRIES))
    cluster.stop_processes(["timer"])
    time.sleep(3)
    first_index = cluster.run_json("log", "mirror", "mirror", *cluster.list_log_flags())["first_index"]
    cluster.run_command("log", "mirror", "recent-mirror", *cluster.list_log_flags())
    if first_index != 0:
        raise HarnessError(f"the mirror starts at index {first_index}, expected 0")

    cluster.stop_replicas(signal_number=signal.SIGKILL)
    volume_mib, results = (peak_bytes >> 20) + SPARE_MIB, {}
    for directory in ("mirror", "recent-mirror"):
        subprocess.run(["find", data_directory, "-mindepth", "1", "-delete"], check=True)
        subprocess.run(["mount", "-o", f"remount,size={volume_mib}m", data_directory], check=True)
        results[directory] = cluster.run_command("log", "restore", "r1/data", "--log", directory, check=False)
        log_step(f"the restore from {directory} exits with {results[directory].returncode}: {format_output(results[directory])}")
    subprocess.run(["umount", data_directory], check=True)
    restored = results["recent-mirror" if IS_CONTROL else "mirror"]
    return restored.returncode != 0, f"r1 has used at most {peak_bytes >> 20} MiB, and log restore into {volume_mib} MiB exits with {restored.returncode}: {format_output(restored, 160)}"


run_scenario(check_restore_size)
