"""A hung volume with 16 instances must not stop the files of an instance on another, also if it was mounted after the agent's start.

Control: it is mounted before the start. It is a tmpfs, which a FUSE mount without a server then covers.
"""
import datetime
import os
import subprocess
import time

import connectors_lib
import hosts_lib as lib
import names_lib

INSTANCE_COUNT = 16
LIFETIME_SECONDS = 30


def check(cluster: names_lib.Cluster) -> tuple[bool, str]:
    cluster.start_dev("--cert-lifetime", f"{LIFETIME_SECONDS}s")
    host = cluster.join_host("h1")
    volume = host.config_path.with_name("volume")
    volume.mkdir()
    settings = "".join(f"[[service]]\nname = 'archive'\ninstance = 'a{index}'\nfiles = {{directory = 'volume/{index}'}}\n" for index in range(INSTANCE_COUNT))
    host.write_config(settings + lib.format_service("web", "w1", "10.0.0.1:80"))
    mount_command = ["mount", "-t", "tmpfs", "-o", "mode=755", "volume", str(volume)]
    if lib.IS_CONTROL:
        subprocess.run(mount_command, check=True)
    lib.start_ready_agent(host)
    if not lib.IS_CONTROL:
        subprocess.run(mount_command, check=True)
    lib.wait_until(lambda: all((volume / str(index) / "cert.pem").exists() for index in range(INSTANCE_COUNT)), 60, "the files on the volume")
    descriptor = lib.mount_hung_volume(volume)
    time.sleep(LIFETIME_SECONDS + 10)
    expiry = connectors_lib.read_certificate(host.config_path.with_name("tls-web-w1") / "cert.pem").not_valid_after
    remaining_seconds = (expiry - datetime.datetime.utcnow()).total_seconds()
    os.close(descriptor)
    return remaining_seconds < 0, f"cert.pem of web/w1, on a working volume, has {remaining_seconds:.0f} s left"


lib.run_check(check)
