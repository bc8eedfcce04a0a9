"""A volume that hangs while the agent has one of its files open must not stop the reload command of another instance.

The volume is a FUSE mount with one file, an ACME key. Its server stops at the first READ. Control: it stops at OPEN.
"""
from __future__ import annotations

import os
import signal
import struct
import subprocess
import threading
import time

from hosts_lib import get_agent_status, mount_hung_volume, start_ready_agent
from names_lib import IS_CONTROL, Cluster, format_service, require, run_check

LOOKUP, FORGET, GETATTR, OPEN, READ, RELEASE, FLUSH, INIT, BATCH_FORGET = 1, 2, 3, 14, 15, 18, 25, 26, 42
ENOSYS = 38
KEY = b"a" * 64
TIMEOUT_SECONDS = 45


def encode_attributes(node: int) -> bytes:
    mode = 0o40755 if node == 1 else 0o100600
    return struct.pack("6Q10I", node, len(KEY), 1, 0, 0, 0, 0, 0, 0, mode, 1, 0, 0, 0, 4096, 0)


def serve_volume(descriptor: int, is_failing: threading.Event) -> None:
    """Answer the kernel's requests, until the first that the trigger selects after is_failing is set."""
    while True:
        request = os.read(descriptor, 1 << 20)
        _, opcode, unique, node = struct.unpack_from("IIQQ", request)
        if is_failing.is_set() and opcode == (OPEN if IS_CONTROL else READ):
            return
        if opcode in (FORGET, BATCH_FORGET):
            continue
        reply = {
            INIT: struct.pack("4I2H2I36x", 7, 31, 0, 0, 16, 16, 4096, 1),
            LOOKUP: struct.pack("4Q2I", 2, 0, 0, 0, 0, 0) + encode_attributes(2),
            GETATTR: struct.pack("Q2I", 0, 0, 0) + encode_attributes(node),
            OPEN: bytes(16), READ: KEY, RELEASE: b"", FLUSH: b"",
        }.get(opcode)
        body = reply or b""
        os.write(descriptor, struct.pack("IiQ", 16 + len(body), -ENOSYS if reply is None else 0, unique) + body)


def check_reload(cluster: Cluster) -> tuple[bool, str]:
    cluster.start_dev()
    host = cluster.join_host("h1")
    volume, marker = host.config_path.with_name("volume"), host.config_path.with_name("reloaded")
    volume.mkdir()
    descriptor, is_failing = mount_hung_volume(volume), threading.Event()
    server = threading.Thread(target=serve_volume, args=(descriptor, is_failing), daemon=True)
    server.start()
    wiki = f"acme_listen = '127.0.0.1:8555'\n[[service]]\nname = 'wiki'\ninstance = 'w1'\nacme = {{key_file = '{volume}/wiki.key'}}\n"
    host.write_config(wiki + format_service("web", "w1", "10.0.0.1:80", f"reload_command = ['touch', '{marker}']"))
    start_ready_agent(host)
    time.sleep(6)  # No write follows a reload command for 5 s.

    is_failing.set()
    host.agent.send_signal(signal.SIGHUP)
    server.join(30)
    require(not server.is_alive(), "the agent has not read the key")
    time.sleep(3)
    marker.unlink()
    certificate = host.config_path.parent / "tls-web-w1/current/cert.pem"
    certificate.unlink()
    deadline = time.monotonic() + TIMEOUT_SECONDS
    while not marker.exists() and time.monotonic() < deadline:
        time.sleep(0.1)
    is_written, is_reloaded = certificate.exists(), marker.exists()
    print(get_agent_status(host).get("problems"), flush=True)
    subprocess.run(["ps", "-o", "stat,etimes,wchan:30,comm", "--ppid", str(host.agent.pid)], check=False)
    os.close(descriptor)
    return not is_reloaded, f"within {TIMEOUT_SECONDS} s, the files of web/w1 were written: {is_written}; its reload command ran: {is_reloaded}"


run_check(check_reload)
