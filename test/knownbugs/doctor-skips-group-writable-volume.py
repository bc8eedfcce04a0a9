"""`septet doctor` as root passes a replica that cannot start, because root has restored the log into its group-writable volume.

With --control the replica's user runs the restore.
"""
import os
import shutil
import subprocess

from restore_lib import IS_CONTROL, PROGRAM, Cluster, HarnessError, format_output, run_scenario

REPLICA_ID = 65534


def run_as_replica_user(cluster: Cluster, *arguments: str) -> subprocess.CompletedProcess[str]:
    """The exit code is 124 if the command still runs after 10 s."""
    return subprocess.run(["timeout", "10", "./septet", *arguments], cwd=cluster.directory, user=REPLICA_ID, group=REPLICA_ID,
                          extra_groups=[], capture_output=True, text=True)


def check_restored_replica(cluster: Cluster) -> tuple[bool, str]:
    os.umask(0o022)
    os.chmod(cluster.directory, 0o755)
    shutil.copy(PROGRAM, cluster.get_path("septet"))
    cluster.create_cluster()
    cluster.update_mirror()
    cluster.stop_replicas([7])
    subprocess.run(["chown", "-R", str(REPLICA_ID), cluster.get_path("r7")], check=True)
    cluster.delete_data([7])
    subprocess.run(["install", "-d", "-g", str(REPLICA_ID), "-m", "2770", cluster.get_path("r7", "data")], check=True)
    restore_arguments = ("log", "restore", "r7/data", "--log", cluster.get_path("mirror"))
    if IS_CONTROL:
        run_as_replica_user(cluster, *restore_arguments).check_returncode()
    else:
        cluster.run_command(*restore_arguments)
    doctor = cluster.run_command("doctor", "--config", "r7/replica.toml", check=False)
    print(doctor.stdout)
    replica = run_as_replica_user(cluster, "replica", "run", "--config", "r7/replica.toml")
    if replica.returncode == 124:
        return doctor.returncode != 0, f"the replica runs, and doctor exits with {doctor.returncode}"
    if "permission denied" not in replica.stderr:
        raise HarnessError(f"the replica exited with {replica.returncode}: {format_output(replica)}")
    return doctor.returncode == 0, f"doctor exits with {doctor.returncode}, and the replica with: {format_output(replica)}"


run_scenario(check_restored_replica)
