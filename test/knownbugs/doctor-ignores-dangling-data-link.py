"""`septet doctor` passes a replica that cannot start, because its data directory is a symbolic link to a missing directory.

With --control the link's target exists.
"""
import os
import subprocess

from restore_lib import IS_CONTROL, Cluster, HarnessError, format_output, run_scenario


def check_linked_directory(cluster: Cluster) -> tuple[bool, str]:
    cluster.create_cluster()
    cluster.stop_replicas([7])
    os.mkdir(cluster.get_path("volume"))
    os.rename(cluster.get_path("r7", "data"), cluster.get_path("volume", "data"))
    os.symlink(cluster.get_path("volume", "data"), cluster.get_path("r7", "data"))
    if not IS_CONTROL:  # The empty directory stands for the mount point of a volume that is not mounted.
        os.rename(cluster.get_path("volume"), cluster.get_path("unmounted"))
        os.mkdir(cluster.get_path("volume"))
    doctor = cluster.run_command("doctor", "--config", "r7/replica.toml", check=False)
    print(doctor.stdout)
    try:
        cluster.start_process("r7", "replica", "run", "--config", "r7/replica.toml").wait(10)
    except subprocess.TimeoutExpired:
        cluster.wait_until_serving()
        if doctor.returncode != 0:
            raise HarnessError(f"the replica serves, and doctor exited with {doctor.returncode}: {format_output(doctor, 900)}")
        return False, "doctor exits with 0, and the replica serves"
    last_line = cluster.read_log("r7").splitlines()[-1]
    if "no such file or directory" not in last_line:
        raise HarnessError(f"the replica exited with: {last_line}")
    return doctor.returncode == 0, f"doctor exits with {doctor.returncode}, and the replica with: {last_line}"


run_scenario(check_linked_directory)
