"""After an admin recovery, one liar and one damaged bundle make every correct member prune the intact entries before that bundle.

Five data directories are lost. The correct survivor has one damaged bundle, which the faulty survivor does not supply either.
The faulty one then announces that it has pruned its log. With --control it announces its true first index.
"""
import glob
import signal
import struct
import subprocess
import time

from restore_lib import IS_CONTROL, PROGRAM, Cluster, fetch_url, format_output, log_step, poll_until, read_file, run_scenario, wait_until

EMPTIED, CORRECT_SURVIVOR, LIAR = (1, 2, 3, 4, 5), 6, 7
CORRECT_MEMBERS = (*EMPTIED, CORRECT_SURVIVOR)
SNAPSHOT_PERIOD = 20
DAMAGED_BUNDLE, SLOT_FORMAT = 6, struct.Struct(">QI")


def list_first_indexes() -> list[int]:
    return [int(fetch_url(f"http://127.0.0.1:{7720 + number}/first-index")[1]) for number in CORRECT_MEMBERS]


def list_bundle_statuses(bundle: int) -> list[int]:
    return [fetch_url(f"http://127.0.0.1:{7720 + number}/tile/entries/{bundle:03}")[0] for number in CORRECT_MEMBERS]


def damage_bundle(cluster: Cluster, number: int) -> bool:
    """Inverts one byte of DAMAGED_BUNDLE, and returns False if the segment does not contain it yet."""
    for path in glob.glob(cluster.get_path(f"r{number}", "data", "**", "entries", "*"), recursive=True):
        content = read_file(path)
        offset, length = SLOT_FORMAT.unpack_from(content, DAMAGED_BUNDLE * SLOT_FORMAT.size)
        if length > 0:
            with open(path, "r+b") as segment:
                segment.seek(offset + length // 2)
                segment.write(bytes([content[offset + length // 2] ^ 0xFF]))
            return True
    return False


def check_retained_entries(cluster: Cluster) -> tuple[bool, str]:
    cluster.create_cluster("--cert-lifetime", "160s", "--max-clock-skew", "4s", "--retention", "160s")
    index = cluster.join_host("host").issue_certificate("i1")
    subprocess.run([PROGRAM + "-fleet", "storm", "--instances", "2200", "--hosts", "8"], env=cluster.build_environment("admin"), capture_output=True, check=True)
    time.sleep(SNAPSHOT_PERIOD + 2)  # A restart then replays from a snapshot after DAMAGED_BUNDLE.
    cluster.run_command("token", "create", "all", "--out", "second.token")
    time.sleep(3)
    cluster.run_command("parameters", "set", "--retention", "90d")
    wait_until("the margin is 2", lambda: cluster.get_status().get("margin") == 2)

    cluster.stop_replicas(signal_number=signal.SIGKILL)
    cluster.delete_data(EMPTIED)
    for number in (LIAR, CORRECT_SURVIVOR):
        wait_until(f"r{number} has bundle {DAMAGED_BUNDLE} in its segment", lambda: damage_bundle(cluster, number))
    cluster.start_replicas([CORRECT_SURVIVOR])
    cluster.start_process(f"r{LIAR}", "liar", "--config", f"r{LIAR}/replica.toml", "--behaviour-file", "behaviours", program=PROGRAM + "-fleet")
    for number in (LIAR, CORRECT_SURVIVOR):
        wait_until(f"r{number} has found the damage", lambda: fetch_url(f"http://127.0.0.1:{7720 + number}/tile/entries/{DAMAGED_BUNDLE:03}")[0] == 503)
    cluster.start_replicas(EMPTIED)
    cluster.wait_for_learners(len(EMPTIED))
    wait_until("the recovery is accepted", lambda: cluster.run_command("recover", "--timeout", "30s", check=False).returncode == 0)
    cluster.wait_until_serving()
    wait_until("every correct member serves bundle 0", lambda: set(list_bundle_statuses(0)) == {200})
    log_step(f"after the recovery bundle {DAMAGED_BUNDLE} has the statuses {list_bundle_statuses(DAMAGED_BUNDLE)}")

    with open(cluster.get_path("behaviours"), "w") as file:
        file.write("" if IS_CONTROL else "force-snapshot")
    poll_until(lambda: min(list_first_indexes()) > 0, 15)
    cluster.stop_replicas([LIAR], signal.SIGKILL)
    time.sleep(10)
    result = cluster.run_command("log", "get", index, *cluster.list_log_flags(CORRECT_MEMBERS), check=False)
    log_step(f"log get {index} exited with {result.returncode}: {format_output(result)}")
    print(cluster.run_command("status", check=False).stdout)
    first_indexes = list_first_indexes()
    return max(first_indexes) > 0, f"the correct members have the first indexes {first_indexes}, and bundle 0 has the statuses {list_bundle_statuses(0)}"


run_scenario(check_retained_entries)
