"""In a pruned log, two liars leave no lossless plan after the loss of three data directories.

Control: the liars withhold the same, and announce truthfully what they have pruned.
"""
import concurrent.futures
import os
import time

from listed_lib import (
    ALL_REPLICAS, IS_CONTROL, PROGRAM, Cluster, fetch_url, format_output, log_step, require, restart_as_liars, run_scenario, wait_until,
)

SURVIVORS, LIARS, LOST = (1, 2), (3, 4), (5, 6, 7)
REQUEST_COUNT, BUNDLE_LENGTH = 200, 256


def get_first_index(number: int) -> int:
    status, body = fetch_url(f"http://127.0.0.1:{7720 + number}/first-index")
    return int(body) if status == 200 else 0


def check_recovery(cluster: Cluster) -> tuple[bool, str]:
    # OLD_BIN selects the program of the correct members and of the commands. The liars are always those of BIN.
    program = os.path.join(os.environ["OLD_BIN"], "septet") if "OLD_BIN" in os.environ else PROGRAM
    cluster.create_cluster("--cert-lifetime", "20s", "--max-clock-skew", "2s", "--retention", "20s", program=program)
    host = cluster.join_host("h1")
    with concurrent.futures.ThreadPoolExecutor(2) as executor:
        list(executor.map(lambda number: host.run_command("name", "register", "filler", "--instance", f"f{number}", "--address", "10.9.9.9:1", "--timeout", "30s"),
                          range(REQUEST_COUNT)))
    wait_until("all members have pruned", lambda: min(map(get_first_index, ALL_REPLICAS)) >= BUNDLE_LENGTH, 120)
    cluster.run_command("parameters", "set", "--retention", "90d", "--cert-lifetime", "1h")
    log_step(f"the first indexes are {[get_first_index(number) for number in ALL_REPLICAS]}")
    cluster.stop_replicas(LOST)
    cluster.delete_data(LOST)
    restart_as_liars(cluster, LIARS, "--behaviour", "deny-entries", *([] if IS_CONTROL else ["--behaviour", "deny-pruning"]))
    cluster.start_replicas(LOST)
    cluster.wait_for_learners(len(LOST))
    time.sleep(15)

    result = cluster.run_command("recover", "--timeout", "45s", "--out", "recovery.pem", check=False)
    if result.returncode != 0:
        abandoning = cluster.run_command("recover", "--abandon", "r3,r4", "--timeout", "15s", "--out", "recovery.pem", check=False)
        log_step(f"recover --abandon r3,r4 exits with {abandoning.returncode}: {format_output(abandoning, 500)}")
        return True, f"recover exits with {result.returncode}: {format_output(result, 500)}"
    description = format_output(cluster.run_command("request", "show", "recovery.pem"), 2000)
    require("keep every confirmed entry" in description, f"the plan is not lossless: {description}")
    log_step(format_output(cluster.run_command("request", "submit", "recovery.pem", "--timeout", "60s")))
    host.run_command("cert", "issue", "web", "--instance", "after", "--out", "after", "--timeout", "60s")
    return False, "the recovery is lossless, and the cluster issues"


run_scenario(check_recovery)
