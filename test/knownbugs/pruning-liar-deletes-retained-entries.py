"""After an admin recovery, one liar makes the six correct members prune all the entries that they have restored from a mirror.

The liar is the only survivor. It serves its snapshot, withholds the bundles after the mirror's head, and announces that it has pruned its log.
With --control it announces its true first index from the recovery on.
"""
# Timing-dependent.
import signal
import subprocess
import time

from restore_lib import IS_CONTROL, PROGRAM, Cluster, fetch_url, format_output, log_step, poll_until, run_scenario, wait_until

CORRECT_MEMBERS, LIAR = (1, 2, 3, 4, 5, 6), 7


def list_first_indexes() -> list[int]:
    return [int(fetch_url(f"http://127.0.0.1:{7720 + number}/first-index")[1]) for number in CORRECT_MEMBERS]


def list_first_bundle_statuses() -> list[int]:
    return [fetch_url(f"http://127.0.0.1:{7720 + number}/tile/entries/000")[0] for number in CORRECT_MEMBERS]


def append_certificates(cluster: Cluster, count: int) -> None:
    subprocess.run([PROGRAM + "-fleet", "storm", "--instances", str(count), "--hosts", "8"], env=cluster.build_environment("admin"), capture_output=True, check=True)


def set_behaviours(cluster: Cluster, behaviours: str) -> None:
    with open(cluster.get_path("behaviours"), "w") as file:
        file.write(behaviours)
    time.sleep(2)


def check_retained_entries(cluster: Cluster) -> tuple[bool, str]:
    cluster.create_cluster()
    index = cluster.join_host("host").issue_certificate("i1")
    cluster.stop_replicas([LIAR])
    cluster.start_process(f"r{LIAR}", "liar", "--config", f"r{LIAR}/replica.toml", "--behaviour-file", "behaviours", program=PROGRAM + "-fleet")
    append_certificates(cluster, 2000)
    mirror_size = cluster.update_mirror()
    append_certificates(cluster, 600)
    wait_until("the margin is 2", lambda: cluster.get_status().get("margin") == 2)

    cluster.stop_replicas(CORRECT_MEMBERS, signal.SIGKILL)
    cluster.delete_data(CORRECT_MEMBERS)
    for number in CORRECT_MEMBERS:
        cluster.run_command("log", "restore", f"r{number}/data", "--log", cluster.get_path("mirror"))
    set_behaviours(cluster, "force-snapshot,forge-transfers")
    cluster.start_replicas(CORRECT_MEMBERS)
    cluster.wait_for_learners(len(CORRECT_MEMBERS))
    wait_until("all members are ahead of the mirror", lambda: all("installed a snapshot" in cluster.read_log(f"r{number}") for number in CORRECT_MEMBERS))
    set_behaviours(cluster, "forge-transfers")
    cluster.recover_cluster()
    wait_until("every correct member serves bundle 0", lambda: set(list_first_bundle_statuses()) == {200})

    set_behaviours(cluster, "forge-transfers" if IS_CONTROL else "force-snapshot,forge-transfers")
    poll_until(lambda: min(list_first_indexes()) > 0, 10)
    cluster.stop_replicas([LIAR], signal.SIGKILL)
    time.sleep(5)
    result = cluster.run_command("log", "get", index, *cluster.list_log_flags(CORRECT_MEMBERS), check=False)
    log_step(f"log get {index} exited with {result.returncode}: {format_output(result)}")
    print(cluster.run_command("status", check=False).stdout)
    first_indexes = list_first_indexes()
    return max(first_indexes) > 0, f"{mirror_size} entries were restored; the first indexes are {first_indexes}, and bundle 0 has the statuses {list_first_bundle_statuses()}"


run_scenario(check_retained_entries)
