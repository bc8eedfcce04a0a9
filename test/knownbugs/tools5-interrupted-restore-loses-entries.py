"""An interrupted `septet log restore` leaves a directory that cannot be restored again, and from which a recovery drops the mirror's entries.

The restore gets SIGHUP, as when its terminal closes, while it copies tiles. With --control it gets SIGTERM.
"""
import os
import shutil
import signal
import time

from operator_lib import IS_CONTROL, Cluster, HarnessError, format_output, log_step, run_scenario

GROUP_COUNT = 3000
RESTORE_ARGUMENTS = ("log", "restore", "r1/data", "--log", "mirror")


def interrupt_restore(cluster: Cluster) -> None:
    """Signals a restore after it has installed the tree, and before it has stored the head."""
    for _ in range(20):
        shutil.rmtree(cluster.get_path("r1", "data"), ignore_errors=True)
        process = cluster.start_process("restore", *RESTORE_ARGUMENTS)
        while process.poll() is None and not os.path.exists(cluster.get_path("r1", "data", "log", "checkpoint")):
            time.sleep(0.0002)
        process.send_signal(signal.SIGTERM if IS_CONTROL else signal.SIGHUP)
        if process.wait() != 0 and not os.path.exists(cluster.get_path("r1", "data", "heads")):
            return
    raise HarnessError("20 restores have ended before the signal")


def check_interrupted_restore(cluster: Cluster) -> tuple[bool, str]:
    cluster.create_cluster()
    with open(cluster.get_path("policy.toml"), "w") as file:
        file.writelines(f'[[group]]\nname = "g{number}"\nservices = ["web"]\n' for number in range(GROUP_COUNT))
    cluster.run_command("apply", "policy.toml")
    host = cluster.join_host("h1")
    index = host.issue_certificate("mirrored")
    mirror_size = cluster.update_mirror()
    host.issue_certificate("later")  # The mirror is behind, so docs/auditing.md prescribes --accept-loss.
    cluster.stop_replicas(signal_number=signal.SIGKILL)
    cluster.delete_data()

    interrupt_restore(cluster)
    repeated = cluster.run_command(*RESTORE_ARGUMENTS, check=False)
    log_step(f"the repeated restore exits with {repeated.returncode}: {format_output(repeated)}")
    for number in cluster.members[1:]:  # "The result can also be copied to the other replicas."
        shutil.copytree(cluster.get_path("r1", "data"), cluster.get_path(f"r{number}", "data"))
    cluster.start_replicas()
    time.sleep(4)
    planned = cluster.run_command("recover", "--accept-loss", "--timeout", "20s", "--out", "recovery.pem", check=False)
    log_step(f"recover exits with {planned.returncode}: {format_output(planned, 400)}")
    if planned.returncode != 0:
        return repeated.returncode != 0, f"the repeated restore exits with {repeated.returncode}, and recover with {planned.returncode}: {format_output(planned, 200)}"
    kept_size = cluster.run_json("request", "submit", "recovery.pem", "--timeout", "30s")["tree"]["size"]
    cluster.wait_until_serving()
    verified = cluster.run_command("cert", "verify", "mirrored", check=False)
    log_step(f"cert verify of index {index} exits with {verified.returncode}: {format_output(verified)}")
    return kept_size < mirror_size or verified.returncode != 0, (
        f"the repeated restore exits with {repeated.returncode}; the recovery keeps {kept_size} of the mirror's {mirror_size} entries; "
        f"cert verify of a mirrored certificate exits with {verified.returncode}")


run_scenario(check_interrupted_restore)
