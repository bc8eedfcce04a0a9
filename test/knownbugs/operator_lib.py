"""Shared code of the operator-*.py scripts, which use the cluster of loop_lib."""
import os
import re
import shutil

from loop_lib import Cluster, log_step, poll_until

LOG_FLAGS = ("--log", "127.0.0.1:7804")


def get_mirror_path(cluster: Cluster) -> str:
    return os.path.join(cluster.directory, "mirror")


def update_mirror(cluster: Cluster) -> None:
    log_step(cluster.run_checked("log", "mirror", get_mirror_path(cluster), *LOG_FLAGS).strip())


def restore_replicas(cluster: Cluster) -> None:
    """Replaces the data directory of each running replica with the mirror, and restarts it."""
    replicas = [replica for replica in cluster.replicas.values() if replica.process]
    for replica in replicas:
        replica.stop()
    for replica in replicas:
        data_directory = os.path.join(replica.directory, "data")
        shutil.rmtree(data_directory)
        cluster.run_checked("log", "restore", data_directory, "--log", get_mirror_path(cluster))
    for replica in replicas:
        replica.start()
    poll_until(lambda: all(replica.get_status().get("learner_mark") for replica in replicas), 20)


def recover_cluster(cluster: Cluster) -> str:
    """Accepts the loss, and abandons the members that `recover` names. Returns "" once a certificate is issued, and otherwise the error."""
    abandoned_names: set[str] = set()
    for _ in range(4):
        abandon_flags = ["--abandon", ",".join(sorted(abandoned_names))] if abandoned_names else []
        result = cluster.run_command("recover", "--accept-loss", *abandon_flags)
        output = " ".join((result.stderr + result.stdout).split())[:300]
        log_step(f"recover {' '.join(abandon_flags)} exited with {result.returncode}: {output}")
        match = re.search(r"--abandon (r[r\d,]*\d)", result.stderr)
        if not match:
            break
        abandoned_names.update(match[1].split(","))
        for name in abandoned_names:
            cluster[int(name[1:])].stop()
    return "" if poll_until(lambda: cluster.issue_certificate("4s").returncode == 0, 1 if result.returncode else 40) else output
