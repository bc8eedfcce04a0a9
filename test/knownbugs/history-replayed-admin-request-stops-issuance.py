# Timing-dependent.
"""A client without a key submits four committed `member rotate` requests again and again. Certificates must still be issued.

The replicas are 20 ms apart. The control repeats four committed `group set` requests, which are no control operations.
"""
import json
import os
import subprocess
import time

from history_lib import build_program, start_delayed_cluster
from loop_lib import IS_CONTROL, HarnessError, get_last_line, log_step, run_scenario

ISSUANCE_COUNT = 12


def list_failures(cluster):
    failures = []
    for _ in range(ISSUANCE_COUNT):
        start, result = time.monotonic(), cluster.issue_certificate()
        log_step(f"cert issue exits with {result.returncode} after {time.monotonic() - start:.2f} s")
        failures += [get_last_line(result)] * (result.returncode != 0)
    return failures


def run_test(cluster):
    replayer = build_program(cluster, "replayer")
    start_delayed_cluster(cluster, "10ms")
    commands = [("group", "set", f"g{number}", "--service", "other") if IS_CONTROL else ("member", "rotate", f"r{number}") for number in range(1, 5)]
    indexes = [str(json.loads(cluster.run_checked(*command, "--json", "--timeout", "30s"))["index"]) for command in commands]
    time.sleep(3)
    cluster.wait_for_margin(2)
    if failures := list_failures(cluster):
        raise HarnessError(f"an issuance fails before the first replay: {failures[0]}")
    cluster.processes.append(subprocess.Popen([replayer, *indexes], env=dict(os.environ, SEPTET_CONFIG=cluster.host_config, GOMAXPROCS="2")))
    time.sleep(3)
    failures = list_failures(cluster)
    return bool(failures), f"{len(failures)} of {ISSUANCE_COUNT} issuances fail during the replays {failures[-1:]}"


run_scenario(run_test)
