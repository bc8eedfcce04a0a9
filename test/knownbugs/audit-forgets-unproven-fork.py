"""An audit with --skip-members reads a head of a true fork while one of its two sources is down.

The next audit in the same directory lacks the head file, and must not exit with 0. With --control no source is down.
"""
# Timing-dependent.
import os
import shutil

from restore_lib import ALL_REPLICAS, IS_CONTROL, Cluster, HarnessError, format_output, run_scenario


def append_entries(cluster: Cluster, prefix: str, entry_count: int) -> None:
    cluster.start_replicas()
    cluster.wait_until_serving()
    for index in range(entry_count):
        cluster.run_command("group", "set", f"{prefix}{index}", "--service", "web")


def check_second_audit(cluster: Cluster) -> tuple[bool, str]:
    cluster.create_cluster()
    os.chdir(cluster.directory)
    cluster.stop_replicas()
    directories = ["admin", "monitor", *(f"r{number}" for number in ALL_REPLICAS)]
    for directory in directories:
        shutil.copytree(directory, directory + ".copy")
    append_entries(cluster, "first", 1)
    os.mkdir("heads")
    with open("heads/checkpoint", "w") as file:
        file.write(cluster.run_command("log", "checkpoint").stdout)
    cluster.stop_replicas()
    for directory in directories:  # The members sign a second branch without a recovery.
        shutil.rmtree(directory)
        os.rename(directory + ".copy", directory)
    append_entries(cluster, "second", 20)
    cluster.update_mirror()

    arguments = ["audit", "--once", "--skip-members", "--timeout", "2s", "--head", "heads", "--log", cluster.get_path("mirror"), *cluster.list_log_flags([1])]
    stopped_numbers = [] if IS_CONTROL else [1]
    cluster.stop_replicas(stopped_numbers)
    first = cluster.run_command(*arguments, check=False)
    if first.returncode != 6 and "is a fork unless" not in first.stderr:
        raise HarnessError(f"the first audit found no contradiction: {format_output(first)}")
    cluster.start_replicas(stopped_numbers)
    cluster.wait_until_serving()
    os.unlink("heads/checkpoint")
    second = cluster.run_command(*arguments, check=False)
    if second.returncode not in (0, 6):
        raise HarnessError(f"the second audit exited with {second.returncode}, expected 0 or 6: {format_output(second)}")
    return second.returncode == 0, f"the first audit exited with {first.returncode}, and the second with {second.returncode}"


run_scenario(check_second_audit)
