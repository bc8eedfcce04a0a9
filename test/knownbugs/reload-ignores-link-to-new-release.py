"""A reload restarts an instance whose files.directory has a link with a new target (docs/agent.md).

The directory is live/tls. The link live is changed from release-1 to release-2, which has no tls yet, and the agent is reloaded.
Control: release-2/tls exists before the reload.
"""
import signal
import time

import connectors_lib
import names_lib as lib


def check_reload(cluster: lib.Cluster) -> tuple[bool, str]:
    cluster.start_dev()
    host = cluster.join_host("web")
    link = cluster.directory / "live"
    for name in ("release-1", "release-2"):
        link.with_name(name).mkdir(0o755)
    link.symlink_to("release-1")
    host.write_config(f"[[service]]\nname = 'web'\ninstance = 'w1'\nfiles.directory = '{link}/tls'\n")
    host.start_agent()
    connectors_lib.wait_until_ready(host)
    lib.wait_until((link / "tls/crl.pem").exists, 30, "the CRL")
    time.sleep(3)
    link.unlink()
    link.symlink_to("release-2")
    if lib.IS_CONTROL:
        (link / "tls").mkdir(0o755)
    host.agent.send_signal(signal.SIGHUP)
    lib.wait_until(lambda: "configuration reloaded" in cluster.read_log("web"), 30, "the reload")
    time.sleep(15)
    has_certificate = (link / "tls/cert.pem").exists()
    return not has_certificate, f"15 s after the reload, has_certificate is {has_certificate} and the problems are {connectors_lib.list_problems(host)}"


lib.run_check(check_reload)
