"""A resumed audit with --skip-members reads the longer branch of a true fork from a mirror while its other source is down.

The next audit in the same directory lacks that mirror, and must not exit with 0. With --control no source is down.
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


def check_last_audit(cluster: Cluster) -> tuple[bool, str]:
    cluster.create_cluster()
    os.chdir(cluster.directory)
    cluster.stop_replicas()
    directories = ["admin", "monitor", *(f"r{number}" for number in ALL_REPLICAS)]
    for directory in directories:
        shutil.copytree(directory, directory + ".copy")
    append_entries(cluster, "longer", 60)
    cluster.update_mirror()
    cluster.stop_replicas()
    for directory in directories:  # The members sign a second branch without a recovery.
        shutil.rmtree(directory)
        os.rename(directory + ".copy", directory)
    append_entries(cluster, "shorter", 1)

    arguments = ["audit", "--once", "--skip-members", "--timeout", "2s", *cluster.list_log_flags([1])]
    cluster.run_command(*arguments)
    stopped_numbers = [] if IS_CONTROL else [1]
    cluster.stop_replicas(stopped_numbers)
    second = cluster.run_command(*arguments, "--log", cluster.get_path("mirror"), check=False)
    if second.returncode != 6 and "is a fork unless" not in second.stderr:
        raise HarnessError(f"the second audit found no contradiction: {format_output(second)}")
    cluster.start_replicas(stopped_numbers)
    cluster.wait_until_serving()
    last = cluster.run_command(*arguments, check=False)
    if last.returncode not in (0, 4, 6):
        raise HarnessError(f"the last audit exited with {last.returncode}, expected 0, 4 or 6: {format_output(last)}")
    return last.returncode == 0, f"the audit with the mirror exited with {second.returncode}, and the next with {last.returncode}"


run_scenario(check_last_audit)
