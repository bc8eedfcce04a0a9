"""Shared harness of the hosts-* scripts. It extends connectors_lib with a volume that can be frozen."""
import contextlib
import pathlib
import signal
import subprocess
import time
from collections.abc import Callable, Iterator

import connectors_lib as base


def format_instance(name: str, instance: str, address: str, directory: object, extra: str = "") -> str:
    return f"[[service]]\nname = '{name}'\ninstance = '{instance}'\naddress = '{address}'\n[service.files]\ndirectory = '{directory}'\n{extra}\n"


def poll_until(predicate: Callable[[], object], timeout: float) -> bool:
    deadline = time.monotonic() + timeout
    while not predicate():
        if time.monotonic() > deadline:
            return False
        time.sleep(0.1)
    return True


def reload_agent(host: base.Host) -> None:
    host.agent.send_signal(signal.SIGHUP)


def is_ready(host: base.Host) -> bool:
    return bool((base.get_status(host) or {}).get("ready"))


def is_running(pid: int) -> bool:
    try:
        return pathlib.Path(f"/proc/{pid}/stat").read_text().rpartition(")")[2].split()[0] != "Z"
    except (FileNotFoundError, ProcessLookupError):
        return False


@contextlib.contextmanager
def mount_volume(cluster: base.Cluster) -> Iterator[pathlib.Path]:
    """Mount a new ext4 image in the cluster's directory. On exit, thaw and unmount it."""
    image, mount_point = cluster.directory / "volume.img", cluster.directory / "volume"
    with open(image, "wb") as image_file:
        image_file.truncate(32 << 20)
    mount_point.mkdir()
    subprocess.run(["mkfs.ext4", "-q", image], check=True)
    subprocess.run(["mount", "-o", "loop", image, mount_point], check=True)
    signal.signal(signal.SIGTERM, signal.default_int_handler)  # A writer cannot be killed until the volume is thawed.
    try:
        yield mount_point
    finally:
        subprocess.run(["fsfreeze", "--unfreeze", mount_point], capture_output=True)
        subprocess.run(["umount", "--lazy", mount_point], capture_output=True)


def freeze_volume(mount_point: pathlib.Path) -> None:
    """Block every write to a result of mount_volume, as an unreachable network volume does."""
    base.require(mount_point.is_mount(), f"{mount_point} is not a mount point")
    subprocess.run(["fsfreeze", "--freeze", mount_point], check=True)
