"""Replicas that restart without a quorum serve neither a CRL nor the roots. With --control they are not restarted."""
import time

from connectors_lib import stop_quorum
from names_lib import IS_CONTROL, require, run_check, wait_until

COMMANDS = (("crl", "--allow-stale"), ("cert", "root", "--allow-stale"))


def check_stale_reads(cluster):
    cluster.start_dev()
    cluster.run_septet("crl")
    time.sleep(3)  # Every replica has the CRL signed.
    stop_quorum(cluster)
    for command in COMMANDS:
        cluster.run_septet(*command)
    for member in () if IS_CONTROL else ("r1", "r2", "r3", "r4"):
        cluster.stop_replica(member)
        cluster.start_replica(member)
    time.sleep(5)
    wait_until(lambda: cluster.run_septet("name", "lookup", "hello", "--allow-stale", check=False).returncode == 0, 60, "a stale lookup")
    failures = []
    for command in COMMANDS:
        result = cluster.run_septet(*command, "--timeout", "15s", check=False)
        require(result.returncode in (0, 4), f"septet {command} exited with {result.returncode}: {result.stderr}")
        if result.returncode:
            print(result.stderr)
            failures.append(f"`septet {' '.join(command)}`")
    if failures:
        return True, f"{' and '.join(failures)} exit with 4, although four replicas serve stale names"
    return False, "the stale CRL and roots are served without a quorum"


run_check(check_stale_reads)
