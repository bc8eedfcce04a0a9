"""The agent sends reload_signal again if a server was starting (docs/agent.md).

A server receives HUP with sigwait. It has read its CRL but has no pid file yet when a revocation is delivered, and never gets the signal.
The agent lacks CAP_SYS_PTRACE, as in its systemd unit. Control: the server has a signal handler instead.
"""
import concurrent.futures
import ctypes
import sys
import time

import connectors_lib
import names_lib as lib

PR_CAPBSET_DROP, CAP_SYS_PTRACE = 24, 19
SERVER_SOURCE = """
import os, pathlib, shutil, signal, sys, time
def load_crl(*_):
    shutil.copyfile("tls-web-w1/crl.pem", "loaded.pem")
if sys.argv[1] == "handler":
    signal.signal(signal.SIGHUP, load_crl)
else:
    signal.pthread_sigmask(signal.SIG_BLOCK, [signal.SIGHUP])
load_crl()
while not os.path.exists("initialized"):
    time.sleep(0.1)
pathlib.Path("server.pid").write_text(str(os.getpid()))
while sys.argv[1] == "handler":
    signal.pause()
while signal.sigwait([signal.SIGHUP]):
    load_crl()
"""


def check_reload(cluster: lib.Cluster) -> tuple[bool, str]:
    cluster.start_dev()
    host = cluster.join_host("web")
    directory = host.config_path.parent
    host.write_config(lib.format_service("web", "w1", "10.0.0.1:443", "reload_signal = 'HUP'\npid_file = 'server.pid'"))
    agent_thread = concurrent.futures.ThreadPoolExecutor(1)  # The bounding set is an attribute of the thread.
    lib.require(agent_thread.submit(ctypes.CDLL(None).prctl, PR_CAPBSET_DROP, CAP_SYS_PTRACE, 0, 0, 0).result() == 0, "PR_CAPBSET_DROP failed")
    agent_thread.submit(host.start_agent).result()
    cluster.run_septet("cert", "issue", "frontend", "--instance", "revoked", "--out", "revoked")
    connectors_lib.wait_until_ready(host)
    time.sleep(2)

    def is_crl_stale() -> bool:
        return (directory / "loaded.pem").read_bytes() != (directory / "tls-web-w1/crl.pem").read_bytes()

    server = cluster.start_process("server", [sys.executable, "-c", SERVER_SOURCE, "handler" if lib.IS_CONTROL else "sigwait"], cwd=directory)
    lib.wait_until(lambda: (directory / "loaded.pem").exists() and not is_crl_stale(), 30, "the server's first CRL")
    cluster.run_septet("instance", "revoke", "frontend", "--instance", "revoked")
    lib.wait_until(is_crl_stale, 30, "the delivery of the next CRL")
    time.sleep(1)
    (directory / "initialized").touch()
    time.sleep(35)
    lib.require(server.poll() is None, f"the server has exited: {cluster.read_log('server')}")
    return is_crl_stale(), f"35 s after its start the server has the earlier CRL: {is_crl_stale()}; the agent's problems: {connectors_lib.list_problems(host)}"


lib.run_check(check_reload)
