"""After a recovery with a loss, a Go client signs a committed request again, and undoes a later registration.

The control recovers without a loss.
"""
import os
import shutil
import subprocess
import time

from loop_lib import IS_CONTROL, Cluster, HarnessError, add_filter_rule, log_step, remove_filter_rules, run_scenario, wait_until
from outcomes_lib import build_program, fetch_entries

CLIENT_GROUP_ID = 54000
FIRST_ADDRESS, LATER_ADDRESS = "10.7.7.1:443", "10.7.7.2:443"


def look_up_instance(cluster: Cluster) -> str:
    return cluster.run_command("name", "lookup", "web", "--instance", "a", config=cluster.host_config).stdout


def recover_cluster(cluster: Cluster) -> None:
    """Deletes the data of r3 to r5. Unless IS_CONTROL, it abandons r6 and r7, which alone hold one unrelated certificate."""
    cluster[1].stop()
    cluster[2].stop()
    wait_until("a certificate without r1 and r2", lambda: cluster.issue_certificate().returncode == 0)
    for number in range(3, 8):
        cluster[number].stop()
    for number in (3, 4, 5):
        shutil.rmtree(os.path.join(cluster[number].directory, "data"))
    for number in range(1, 8 if IS_CONTROL else 6):
        cluster[number].start()
    flags = [] if IS_CONTROL else ["--abandon", "r6,r7"]
    wait_until("the recovery", lambda: cluster.run_command("recover", *flags).returncode == 0)
    wait_until("a certificate after the recovery", lambda: cluster.issue_certificate().returncode == 0)


def check_call_across_recovery(cluster: Cluster) -> tuple[bool, str]:
    program = build_program(cluster, "register")
    cluster.start()
    process = subprocess.Popen([program, FIRST_ADDRESS], stdin=subprocess.PIPE, stdout=subprocess.PIPE, text=True, group=CLIENT_GROUP_ID,
                               env=dict(os.environ, SEPTET_CONFIG=cluster.host_config, GOMAXPROCS="2"))
    cluster.processes.append(process)
    if (line := process.stdout.readline()) != "ready\n":
        raise HarnessError(f"the client printed {line!r}, expected 'ready'")
    add_filter_rule(f"meta skgid {CLIENT_GROUP_ID} ct mark set 7")
    add_filter_rule("tcp sport 7701-7707 ct mark 7 drop")
    print(file=process.stdin, flush=True)
    wait_until("the commit of the call whose replies are dropped", lambda: FIRST_ADDRESS in look_up_instance(cluster), 15)
    log_step(cluster.run_checked("name", "register", "web", "--instance", "a", "--address", LATER_ADDRESS, config=cluster.host_config).strip())
    time.sleep(11)  # The next batch passes the expiry of the request.
    recover_cluster(cluster)
    wait_until(f"{LATER_ADDRESS} to resolve after the recovery", lambda: LATER_ADDRESS in look_up_instance(cluster))
    remove_filter_rules()
    result = process.communicate()[0].strip()
    time.sleep(1)
    entry_count, answer = fetch_entries(cluster[1]).count(FIRST_ADDRESS.encode()), wait_until("a lookup", lambda: look_up_instance(cluster))
    address = FIRST_ADDRESS if FIRST_ADDRESS in answer else LATER_ADDRESS
    return entry_count > 1, f"one Register call has {entry_count} entries, and web/a resolves to {address}, expected {LATER_ADDRESS}; the call returned {result}"


run_scenario(check_call_across_recovery)
