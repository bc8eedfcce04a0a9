"""With seven correct and reachable replicas, refused calls of a client with concurrent calls end with an unknown outcome.

The control makes one call at a time in each client.
"""
# Timing-dependent.
import os
import subprocess
from pathlib import Path

from loop_lib import IS_CONTROL, Cluster, HarnessError, log_step, run_scenario
from outcomes_lib import build_program


def count_unknown_outcomes(cluster: Cluster) -> tuple[bool, str]:
    program = build_program(cluster, "contender")
    cluster.start()
    cluster.run_checked("group", "set", "all", "--service", "*", "--network", "10.0.0.0/8", "--operations-per-minute", 600000)
    directories, processes = [Path(cluster.directory, f"c{number}") for number in range(1, 5)], []
    for number, directory in enumerate(directories, 1):
        directory.mkdir()
        config_path = str(directory / "septet.toml")
        cluster.run_checked("host", "join", "--token", "join.token", "--name", directory.name, "--datacenter", f"dc{number}", config=config_path)
        with open(directory / "calls", "w") as output:
            processes.append(subprocess.Popen([program, str(number), "1" if IS_CONTROL else "40", "20s", "1ms"], stdout=output,
                                              env=dict(os.environ, SEPTET_CONFIG=config_path, GOMAXPROCS="2")))
    cluster.processes += processes
    if any(exit_codes := [process.wait() for process in processes]):
        raise HarnessError(f"the clients exited with {exit_codes}, expected 0")
    refused = [line for directory in directories for line in (directory / "calls").read_text().splitlines() if "rejected by" in line]
    # The fourth field is the duration of the call. One below a second has not reached the timeout of 5 s.
    unknown = [line for line in refused if "may have forwarded" in line and line.split()[3].endswith("ms")]
    log_step("\n".join(unknown[:3]))
    return bool(unknown), f"{len(unknown)} of {len(refused)} refused calls ended with an unknown outcome in less than 1 s"


run_scenario(count_unknown_outcomes)
