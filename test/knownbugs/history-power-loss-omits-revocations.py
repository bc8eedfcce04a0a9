"""After a power loss that destroys the data directories, a recovery leaves the certificates of the last second unrevoked.

With --control the power fails 3 s after the last issuance.
"""
# Timing-dependent.
import fcntl
import os
import signal
import struct
import subprocess
import time
from pathlib import Path

from restore_lib import ALL_REPLICAS, IS_CONTROL, Cluster, HarnessError, format_output, log_step, run_scenario

EXT4_IOC_SHUTDOWN = 0x8004587D
EXT4_GOING_FLAGS_NOLOGFLUSH = 2
LOOP_MAJOR = 7


def run_program(*arguments: str) -> None:
    subprocess.run(arguments, check=True, stdout=subprocess.DEVNULL)


def mount_key_directories(cluster: Cluster) -> None:
    run_program("mount", "-o", "loop", cluster.get_path("keys.img"), cluster.get_path("volume"))
    for number in ALL_REPLICAS:
        run_program("mount", "--bind", cluster.get_path("volume", f"r{number}"), cluster.get_path(f"r{number}", "keys"))


def unmount_key_directories(cluster: Cluster) -> None:
    run_program("umount", *[cluster.get_path(f"r{number}", "keys") for number in ALL_REPLICAS], cluster.get_path("volume"))


def move_key_directories_to_image(cluster: Cluster) -> None:
    cluster.stop_replicas()
    os.mkdir(cluster.get_path("volume"))
    for number in ALL_REPLICAS:
        run_program("cp", "-a", cluster.get_path(f"r{number}", "keys"), cluster.get_path("volume", f"r{number}"))
    run_program("mkfs.ext4", "-q", "-d", cluster.get_path("volume"), cluster.get_path("keys.img"), "64M")
    mount_key_directories(cluster)
    cluster.start_replicas()
    cluster.wait_until_serving()


def simulate_power_loss(cluster: Cluster) -> None:
    """Kills the replicas, and discards the writes to their key directories that they have not synced."""
    cluster.stop_replicas(signal_number=signal.SIGKILL)
    descriptor = os.open(cluster.get_path("volume"), os.O_RDONLY)
    if not os.path.ismount(cluster.get_path("volume")) or os.major(os.fstat(descriptor).st_dev) != LOOP_MAJOR:
        raise HarnessError("expected the image of the key directories at volume")
    fcntl.ioctl(descriptor, EXT4_IOC_SHUTDOWN, struct.pack("I", EXT4_GOING_FLAGS_NOLOGFLUSH))
    os.close(descriptor)
    unmount_key_directories(cluster)
    mount_key_directories(cluster)


def is_accepted_by_openssl(cluster: Cluster, instance: str) -> bool:
    result = subprocess.run(["openssl", "verify", "-crl_check", "-CRLfile", "crl.pem", "-CAfile", f"{instance}/bundle.pem", f"{instance}/cert.pem"],
                            cwd=cluster.directory, capture_output=True, text=True)
    if result.returncode != 0 and "certificate revoked" not in result.stderr:
        raise HarnessError(f"openssl verify exits with {result.returncode}: {format_output(result)}")
    return result.returncode == 0


def check_lost_certificates(cluster: Cluster) -> tuple[bool, str]:
    cluster.create_cluster()
    move_key_directories_to_image(cluster)
    host = cluster.join_host("h1")
    cluster.update_mirror()
    lost_serials = {f"lost{number}": host.issue_certificate(f"lost{number}") for number in range(30)}
    if IS_CONTROL:
        time.sleep(3)
    simulate_power_loss(cluster)
    cluster.restore_replicas()
    log_step(cluster.recover_cluster("--accept-loss"))
    host.issue_certificate("after")
    Path(cluster.get_path("crl.pem")).write_text(cluster.run_json("crl")["pem"])
    accepted_serials = [serial for instance, serial in lost_serials.items() if is_accepted_by_openssl(cluster, instance)]
    cluster.stop_replicas()
    unmount_key_directories(cluster)
    return bool(accepted_serials), f"OpenSSL with the latest CRL accepts {len(accepted_serials)} of {len(lost_serials)} lost certificates: {accepted_serials}"


run_scenario(check_lost_certificates)
