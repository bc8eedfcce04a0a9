"""A server that needs 2 s for each reload_signal serves while certificates of another service are revoked once a second.

With --control there is one revocation every 6 s.
"""
# Timing-dependent.
import socket
import sys
import time
from concurrent.futures import ThreadPoolExecutor

import connectors_lib
import names_lib as lib

TEST_DURATION = 24
REVOCATION_INTERVAL = 6 if lib.IS_CONTROL else 1
MIN_AVAILABILITY = 0.25
PORT = 9443
# Like gunicorn, the server replaces its worker at each SIGHUP, also one that is still loading the application.
SERVER_SCRIPT = f"""
import os, pathlib, signal, subprocess, sys
signal.pthread_sigmask(signal.SIG_BLOCK, [signal.SIGHUP])
pathlib.Path("server.pid").write_text(str(os.getpid()))
while True:
    with subprocess.Popen(["sh", "-c", "sleep 2; exec {sys.executable} -m http.server --bind 127.0.0.1 {PORT} --directory /nonexistent"]) as worker:
        signal.sigwait([signal.SIGHUP])
        worker.kill()
    with open("restarts", "a") as restarts:
        print(file=restarts)
"""


def is_server_listening() -> bool:
    with socket.socket() as connection:
        return connection.connect_ex(("127.0.0.1", PORT)) == 0


def revoke_instances(cluster: lib.Cluster, instances: list[str]) -> None:
    start_time = time.monotonic()
    for index, instance in enumerate(instances):
        cluster.run_septet("instance", "revoke", "other", "--instance", instance)
        time.sleep(max(0, start_time + (index + 1) * REVOCATION_INTERVAL - time.monotonic()))


def check_availability(cluster: lib.Cluster) -> tuple[bool, str]:
    cluster.start_dev()
    host = cluster.join_host("h1")
    restarts_path = host.config_path.with_name("restarts")
    host.write_config(lib.format_service("shop", "s1", f"10.1.0.7:{PORT}", "reload_signal = 'HUP'\npid_file = 'server.pid'"))
    host.start_agent()
    instances = [f"o{index}" for index in range(TEST_DURATION // REVOCATION_INTERVAL)]
    for instance in instances:
        cluster.run_septet("cert", "issue", "other", "--instance", instance, "--out", instance)
    connectors_lib.wait_until_ready(host)
    cluster.start_process("server", [sys.executable, "-c", SERVER_SCRIPT], cwd=host.config_path.parent)
    lib.wait_until(is_server_listening, 30, "the server")
    restarts_path.write_text("")
    samples = []
    with ThreadPoolExecutor() as executor:
        revocations = executor.submit(revoke_instances, cluster, instances)
        while not revocations.done():
            samples.append(is_server_listening())
            time.sleep(0.05)
        revocations.result()
    availability, restart_count = sum(samples) / len(samples), len(restarts_path.read_text())
    lib.require(restart_count > 1, f"restart_count is {restart_count}, expected more than 1")
    return availability < MIN_AVAILABILITY, f"the server listened in {availability:.0%} of {len(samples)} samples, and was reloaded {restart_count} times"


lib.run_check(check_availability)
