"""After three replicas have moved their data to late volumes, the next boot with late volumes halts the cluster.

Each starts on the outdated directory that the move has left below the mount point. The control empties that directory first.
"""
import os
import shutil
import signal
import time

from core_lib import IS_CONTROL, REPLICA_NUMBERS, Cluster, require, run_script, wait_until

LATE_REPLICAS = (2, 4, 6)
RESUME_TIMEOUT = 30


def mount_volumes(cluster: Cluster) -> None:
    for number in LATE_REPLICAS:
        cluster.mount(cluster.get_path(number, "data"), "--bind", cluster.get_path(number, "volume"))


def list_learners(cluster: Cluster) -> list[int]:
    return [number for number in REPLICA_NUMBERS if cluster.get_replica_status(number).get("learner_mark")]


def check(cluster: Cluster) -> tuple[bool, str]:
    cluster.initialize()
    cluster.boot()
    for number in LATE_REPLICAS:
        cluster.stop(number)
        os.rename(cluster.get_path(number, "data"), cluster.get_path(number, "volume"))
        cluster.get_path(number, "data").mkdir(mode=0o700)
        cluster.start(number)
        require(wait_until(lambda: "rotated signing key" in cluster.read_log(number), 30), f"r{number} to rejoin")
        cluster.require_healthy()
    mount_volumes(cluster)
    require(wait_until(lambda: all("moved the data" in cluster.read_log(number) for number in LATE_REPLICAS), 30), "three moves")
    cluster.require_healthy()
    cluster.issue("first")

    cluster.stop(*REPLICA_NUMBERS, signal_number=signal.SIGKILL)
    for number in LATE_REPLICAS:
        cluster.unmount(cluster.get_path(number, "data"))
        if IS_CONTROL:
            shutil.rmtree(cluster.get_path(number, "data"))
            cluster.get_path(number, "data").mkdir(mode=0o700)
    log_length = len(cluster.read_log(2))
    cluster.start(*REPLICA_NUMBERS)
    require(wait_until(lambda: len(list_learners(cluster)) == len(LATE_REPLICAS), 20), "three learners")
    time.sleep(1)
    mount_volumes(cluster)
    result = cluster.issue("second", f"--timeout={RESUME_TIMEOUT}s", check=False)
    print(*(line for line in cluster.read_log(2)[log_length:].splitlines() if "peer" not in line), cluster.run("status", check=False).stdout, sep="\n")
    return result.returncode != 0, f"with seven intact volumes mounted, cert issue exits with {result.returncode}; the learners are {list_learners(cluster)}"


run_script(check)
