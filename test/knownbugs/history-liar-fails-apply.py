"""One liar accepts requests and discards them. `septet apply` must still apply a valid file that keeps tables with `absent = true`.

The control runs the same program on r7 without a lie.
"""
import os
import subprocess
from pathlib import Path

from loop_lib import IS_CONTROL, get_last_line, log_step, run_scenario

ABSENT_COUNT, ATTEMPT_COUNT = 64, 3  # The command has 64 requests in flight.


def run_test(cluster):
    cluster.start()
    liar = cluster[7]
    liar.stop()
    with open(liar.log_path, "a") as log_file:
        cluster.processes.append(subprocess.Popen([cluster.program + "-fleet", "liar", "--config", liar.config_path, *(() if IS_CONTROL else ("--behaviour", "discard-requests"))],
                                                  stderr=log_file, env=dict(os.environ, GOMAXPROCS="2")))
    cluster.wait_for_margin(2)
    config_path = Path(cluster.admin_config)
    config_path.write_text('datacenter = "dc4"\n' + config_path.read_text())  # r7 is the only replica of dc4
    tables = [f'[[group]]\nname = "former{number}"\nabsent = true\n' for number in range(ABSENT_COUNT)] + ['[[group]]\nname = "new"\nservices = ["new"]\n']
    Path(cluster.directory, "policy.toml").write_text("".join(tables))
    failures = []
    for _ in range(ATTEMPT_COUNT):
        result = cluster.run_command("apply", "policy.toml")
        log_step(f"apply exits with {result.returncode}: {result.stdout.splitlines()[-1:]} {result.stderr}")
        failures += [get_last_line(result)] * (result.returncode != 0)
    has_group = "new" in cluster.run_checked("group", "list").split()
    return bool(failures), f"{len(failures)} of {ATTEMPT_COUNT} runs fail, and the group new {'exists' if has_group else 'is missing'} {failures[-1:]}"


run_scenario(run_test)
