"""A certificate that is revoked with --keep-instance is replaced in the server (docs/agent.md).

The server executes itself again at reload_signal, and installs its handler after 3 s of loading.
Control: the loading takes no time.
"""
# Timing-dependent.
import sys
import time

import connectors_lib
import names_lib as lib

SERVER_SCRIPT = f"""
import os, pathlib, signal, sys, time
pathlib.Path("served.pem").write_bytes(pathlib.Path("tls-shop-s1/cert.pem").read_bytes())
time.sleep({0 if lib.IS_CONTROL else 3})
signal.signal(signal.SIGUSR2, lambda *_: os.execv(sys.executable, sys.orig_argv))
pathlib.Path("server.pid").write_text(str(os.getpid()))
time.sleep(600)
"""


def check_replacement(cluster: lib.Cluster) -> tuple[bool, str]:
    cluster.start_dev()
    host = cluster.join_host("h1")
    directory = host.config_path.parent
    certificate_path = directory / "tls-shop-s1/cert.pem"
    host.write_config(lib.format_service("shop", "s1", "10.1.0.7:443", "reload_signal = 'USR2'\npid_file = 'server.pid'"))
    host.start_agent()
    connectors_lib.wait_until_ready(host)
    server = cluster.start_process("server", [sys.executable, "-c", SERVER_SCRIPT], cwd=directory)
    time.sleep(8)
    lib.require(server.poll() is None, "the server has exited before the revocation")
    revoked_certificate = certificate_path.read_bytes()
    cluster.run_septet("cert", "revoke", "--keep-instance", certificate_path.parent)
    lib.wait_until(lambda: certificate_path.read_bytes() != revoked_certificate, 30, "the new certificate")
    time.sleep(8)
    exit_code, is_revoked = server.poll(), (directory / "served.pem").read_bytes() == revoked_certificate
    problems = connectors_lib.list_problems(host)
    return exit_code is not None or is_revoked, f"the server's exit_code is {exit_code}, is_revoked is {is_revoked} and the problems are {problems}"


lib.run_check(check_replacement)
