"""The agent reloads a server after each renewal and each new CRL (docs/workloads.md).

A server reads its CRL before a revocation is delivered, forks and writes its pid file afterwards, and never gets the signal.
Control: the pid file precedes the revocation.
"""
import sys
import time

import connectors_lib
import names_lib as lib

SERVER_SOURCE = """
import os, pathlib, shutil, signal, sys, time
def load_crl(*_):
    shutil.copyfile("tls-web-w1/crl.pem", "loaded.pem")
signal.signal(signal.SIGHUP, load_crl)
load_crl()
while not os.path.exists("initialized"):
    time.sleep(0.1)
if os.fork():
    sys.exit(os.wait()[1])
pathlib.Path("server.pid").write_text(str(os.getpid()))
while True:
    signal.pause()
"""


def check_reload(cluster: lib.Cluster) -> tuple[bool, str]:
    cluster.start_dev()
    host = cluster.join_host("web")
    directory = host.config_path.parent
    host.write_config(lib.format_service("web", "w1", "10.0.0.1:443", "reload_signal = 'HUP'\npid_file = 'server.pid'"))
    host.start_agent()
    cluster.run_septet("cert", "issue", "frontend", "--instance", "revoked", "--out", "revoked")
    connectors_lib.wait_until_ready(host)
    time.sleep(2)

    def is_crl_stale() -> bool:
        return (directory / "loaded.pem").read_bytes() != (directory / "tls-web-w1/crl.pem").read_bytes()

    server = cluster.start_process("server", [sys.executable, "-c", SERVER_SOURCE], cwd=directory)
    lib.wait_until(lambda: (directory / "loaded.pem").exists() and not is_crl_stale(), 30, "the server's first CRL")
    if lib.IS_CONTROL:
        (directory / "initialized").touch()
        lib.wait_until((directory / "server.pid").exists, 30, "the pid file")
    first_crl = (directory / "loaded.pem").read_bytes()
    cluster.run_septet("instance", "revoke", "frontend", "--instance", "revoked")
    lib.wait_until(lambda: (directory / "tls-web-w1/crl.pem").read_bytes() != first_crl, 30, "the delivery of the next CRL")
    time.sleep(1)
    (directory / "initialized").touch()
    time.sleep(35)
    lib.require(server.poll() is None, f"the server has exited: {cluster.read_log('server')}")
    return is_crl_stale(), f"35 s after its start the server has the earlier CRL: {is_crl_stale()}; the agent's problems: {connectors_lib.list_problems(host)}"


lib.run_check(check_reload)
