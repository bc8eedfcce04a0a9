"""Replicas go on signing while they cannot write their size marks, so a later restore of their data forks the log.

The key directories are remounted read-only for one certificate. The data directories are then restored from a backup
that lacks it. The cluster must refuse that certificate, or halt after the restore. The control leaves the keys writable.
"""
import json
import shutil
import signal
import time

from core_lib import BASE_PORT, IS_CONTROL, LOG_PORT_OFFSET, REPLICA_NUMBERS, Cluster, require, run_program, run_script


def remount_keys(cluster: Cluster, mode: str) -> None:
    for number in REPLICA_NUMBERS:
        require(cluster.get_path(number, "keys") in cluster.mount_points, "a bind mount of this script")
        run_program("mount", "-o", f"remount,bind,{mode}", cluster.get_path(number, "keys"))


def check(cluster: Cluster) -> tuple[bool, str]:
    cluster.initialize()
    for number in REPLICA_NUMBERS:
        cluster.mount(cluster.get_path(number, "keys"), "--bind", cluster.get_path(number, "keys"))
    cluster.boot()
    time.sleep(3)
    remount_keys(cluster, "rw" if IS_CONTROL else "ro")
    for number in REPLICA_NUMBERS:  # like a snapshot of the volume
        cluster.processes[number].send_signal(signal.SIGSTOP)
        shutil.copytree(cluster.get_path(number, "data"), cluster.get_path(number, "backup"))
        cluster.processes[number].send_signal(signal.SIGCONT)
    shutil.copytree(cluster.host_config.parent, cluster.directory / "idle-host")
    first = cluster.issue("first", "--timeout=10s", check=IS_CONTROL)
    if first.returncode != 0:
        return False, f"replicas with read-only key directories refuse to issue, with exit code {first.returncode}"
    cluster.stop(*REPLICA_NUMBERS)
    remount_keys(cluster, "rw")
    for number in REPLICA_NUMBERS:
        shutil.rmtree(cluster.get_path(number, "data"))
        shutil.copytree(cluster.get_path(number, "backup"), cluster.get_path(number, "data"))
    cluster.start(*REPLICA_NUMBERS)
    second = cluster.issue("second", "--timeout=20s", "--config", "idle-host/septet.toml", check=False)
    if second.returncode != 0:
        return False, f"the restored cluster refuses to issue, with exit code {second.returncode}"
    indexes = [json.loads(result.stdout)["index"] for result in (first, second)]
    audit = cluster.run("audit", "--once", "--dir", "audit", "--head", "first/receipt.tlog-proof",
                        "--log", f"127.0.0.1:{BASE_PORT + LOG_PORT_OFFSET + 1}", check=False)
    verification = cluster.run("cert", "verify", "first", check=False)
    print(audit.stdout, audit.stderr, verification.stdout, verification.stderr, cluster.run("log", "get", indexes[0], check=False).stdout)
    return audit.returncode == 6, (f"the restored cluster issues again; the certificates have the indexes {indexes}; with the first one, "
                                   f"audit exits with {audit.returncode} and cert verify with {verification.returncode}")


run_script(check)
