"""A certificate that is revoked with --keep-instance is replaced in the server (docs/agent.md).

reload_command sends a signal and returns. Like HAProxy, the server ignores that signal while it reloads, which takes 3 s.
Control: the reload takes no time.
"""
# Timing-dependent.
import sys
import time

import connectors_lib
import names_lib as lib

SERVER_SCRIPT = f"""
import os, pathlib, signal, time
signal.pthread_sigmask(signal.SIG_BLOCK, [signal.SIGUSR2])
pathlib.Path("server.pid").write_text(str(os.getpid()))
while True:
    pathlib.Path("served.pem").write_bytes(pathlib.Path("tls-shop-s1/cert.pem").read_bytes())
    time.sleep({0 if lib.IS_CONTROL else 3})
    signal.sigtimedwait([signal.SIGUSR2], 0)
    signal.sigwait([signal.SIGUSR2])
"""


def check_replacement(cluster: lib.Cluster) -> tuple[bool, str]:
    cluster.start_dev()
    host = cluster.join_host("h1")
    directory = host.config_path.parent
    certificate_path = directory / "tls-shop-s1/cert.pem"
    command = ["sh", "-c", "test ! -s ../server.pid || kill -USR2 $(cat ../server.pid)"]
    host.write_config(lib.format_service("shop", "s1", "10.1.0.7:443", f"reload_command = {command}"))
    host.start_agent()
    connectors_lib.wait_until_ready(host)
    cluster.start_process("server", [sys.executable, "-c", SERVER_SCRIPT], cwd=directory)
    time.sleep(8)
    revoked_certificate = certificate_path.read_bytes()
    cluster.run_septet("cert", "revoke", "--keep-instance", certificate_path.parent)
    lib.wait_until(lambda: certificate_path.read_bytes() != revoked_certificate, 30, "the new certificate")
    time.sleep(12)
    is_revoked = (directory / "served.pem").read_bytes() == revoked_certificate
    return is_revoked, f"12 s after the replacement, is_revoked is {is_revoked} and the problems are {connectors_lib.list_problems(host)}"


lib.run_check(check_replacement)
