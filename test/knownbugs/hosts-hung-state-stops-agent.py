"""A hung volume stops only the instances on it (docs/agent.md).

The volume of state_directory hangs, and then a member rotates its signing key. The instance's files are on another volume.
Control: the volume does not hang.
"""
import contextlib
import os
import pathlib
import subprocess
import time
from collections.abc import Iterator

import connectors_lib
import names_lib as lib

CERTIFICATE_LIFETIME = 30


@contextlib.contextmanager
def mount_image(mount_point: pathlib.Path) -> Iterator[None]:
    """Mount a new ext4 image at mount_point, and thaw and unmount it on exit."""
    image_path = mount_point.with_suffix(".img")
    mount_point.mkdir(exist_ok=True)
    subprocess.run(["mkfs.ext4", "-q", image_path, "8M"], check=True, stdout=subprocess.DEVNULL)
    subprocess.run(["mount", "-o", "loop", image_path, mount_point], check=True)
    lib.require(os.path.ismount(mount_point), f"{mount_point} is not a mount point")
    try:
        yield
    finally:
        subprocess.run(["fsfreeze", "--unfreeze", mount_point], stderr=subprocess.DEVNULL)
        subprocess.run(["umount", "--lazy", mount_point], check=True)


def resolve_service(host: lib.Host, service: str) -> str:
    arguments = ["dig", "+short", "+tries=1", "@127.0.0.1", "-p", str(host.dns_port), f"{service}.svc.septet.internal"]
    return subprocess.run(arguments, capture_output=True, text=True).stdout.strip()


def check_hung_state(cluster: lib.Cluster) -> tuple[bool, str]:
    cluster.start_dev("--cert-lifetime", f"{CERTIFICATE_LIFETIME}s")
    host = cluster.join_host("web-1")
    host.write_config(lib.format_service("web", "w1", "10.0.0.1:443"))
    state_directory = host.config_path.parent / "state"
    with mount_image(state_directory):
        host.start_agent()
        connectors_lib.wait_until_ready(host)
        lib.wait_until(lambda: resolve_service(host, "web") == "10.0.0.1", 10, "the endpoint")
        if not lib.IS_CONTROL:
            subprocess.run(["fsfreeze", "--freeze", state_directory], check=True)
        cluster.run_septet("member", "rotate", "r3")
        time.sleep(CERTIFICATE_LIFETIME + 10)
        address = resolve_service(host, "web")
        verification = subprocess.run(["openssl", "verify", "-crl_check", "-CAfile", "bundle.pem", "-CRLfile", "crl.pem", "cert.pem"],
                                      cwd=host.config_path.parent / "tls-web-w1/current", capture_output=True, text=True)
        problems = connectors_lib.list_problems(host)
    return verification.returncode != 0 or address != "10.0.0.1", f"OpenSSL error: {verification.stderr!r}; DNS answer: {address!r}; problems: {problems}"


if __name__ == "__main__":
    lib.run_check(check_hung_state)
