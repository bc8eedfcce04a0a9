"""A committed certificate request is submitted again after its root has been retired and the replicas have restarted.

The control leaves the old root retiring.
"""
import json
import subprocess
import sys

from client_lib import ALL_REPLICAS, Cluster, run_test


def check_resubmission(cluster: Cluster) -> tuple[bool, str]:
    cluster.run_go_program("resubmit_retired_root")
    # Replicas cache their last 32,768 signatures in memory, which is 36 minutes at 15 certificates a second.
    for number in ALL_REPLICAS:
        cluster.kill_replicas([number])
        cluster.start_replicas([number])
        cluster.wait_until_serving()
    result = subprocess.run([cluster.work_directory / "program/program", "--resubmit", *sys.argv[1:]], cwd=cluster.work_directory,
                            env=cluster.environment, stdout=subprocess.PIPE, text=True, timeout=60, check=True)
    verdict = json.loads(result.stdout)
    return verdict["is_bug"], verdict["summary"]


run_test(check_resubmission)
