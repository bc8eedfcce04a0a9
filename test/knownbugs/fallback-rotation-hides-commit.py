"""A Register at the sender limit has an unknown outcome, and its delayed first request commits. The program rotates its host key.

Submit of the error's request on the same client must return the entry. With --control the key does not rotate.
"""
# Timing-dependent.
import os
import shutil
import subprocess
import sys

from restore_lib import Cluster, HarnessError, run_scenario


def check_submit(cluster: Cluster) -> tuple[bool, str]:
    shutil.copy(os.path.join(os.path.dirname(__file__), "fallback_probe.go.txt"), cluster.get_path("probe.go"))
    subprocess.run(["go", "build", "-o", cluster.get_path("probe"), cluster.get_path("probe.go")], check=True)
    cluster.create_cluster()
    cluster.run_command("group", "set", "all", "--service", "*", "--network", "10.0.0.0/8", "--max-instances", 2000)
    cluster.join_host("h1")
    exit_code = cluster.start_process("probe", *sys.argv[1:], machine="h1", program=cluster.get_path("probe")).wait(120)
    if exit_code != 0:
        raise HarnessError(f"the probe exited with {exit_code}")
    outcome = cluster.read_log("probe").splitlines()[-1]
    return outcome.startswith("rejected"), f"the endpoint is registered, and the result of Submit is: {outcome}"


run_scenario(check_submit)
