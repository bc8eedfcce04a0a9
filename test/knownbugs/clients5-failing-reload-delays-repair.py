"""Deleted credential files must return within seconds, also while the server is stopped and its reload command fails.

Control: the reload command succeeds.
"""
import shutil
import time

import hosts_lib as lib
import names_lib

MAX_DELAY_SECONDS = 10
FAILURE_COUNT = 7


def check(cluster: names_lib.Cluster) -> tuple[bool, str]:
    cluster.start_dev()
    host = cluster.join_host("h1")
    host.write_config(lib.format_service("web", "w1", "10.0.0.1:80", f"reload_command = ['{'true' if lib.IS_CONTROL else 'false'}']"))
    host.start_agent()
    directory = host.config_path.with_name("tls-web-w1")
    lib.wait_until((directory / "cert.pem").exists, 60, "the files")
    lib.wait_until(lambda: lib.get_agent_status(host).get("ready") or cluster.read_log("h1").count("cannot deliver") >= FAILURE_COUNT, 90, "the result of the reloads")
    shutil.rmtree(directory)
    started_at = time.monotonic()
    lib.wait_until((directory / "cert.pem").exists, 120, "the restored files")
    delay = time.monotonic() - started_at
    return delay > MAX_DELAY_SECONDS, f"the deleted files have returned after {delay:.0f} s"


lib.run_check(check)
