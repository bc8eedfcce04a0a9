"""The MongoDB recipe keeps a server's certificate renewed, also through an outage in which it expired (docs/servers.md).

The certificate expires without a quorum, and the agent restarts meanwhile. rotate.py then restarts mongod, which cannot start with an
expired certificate and is still down after the outage. Control: the agent does not restart.
"""
import os
import pathlib
import re
import shutil
import subprocess
import time

import connectors_lib
import names_lib as lib

# A mock of `systemctl try-restart` for a unit without Restart=: the script restarts a running server when the request file exists.
MOCK_SYSTEMCTL = '#!/bin/sh\necho "$@" > "$(dirname "$0")/restart-request"\n'


def check_mongodb_recipe(cluster: lib.Cluster) -> tuple[bool, str]:
    cluster.start_dev("--cert-lifetime", "20s")
    host = cluster.join_host("database")
    directory = host.config_path.parent
    files_directory, request_path = directory / "mongo-tls", directory / "restart-request"
    mongod_path = pathlib.Path(shutil.which("mongod") or "mongod").resolve()
    for name, block in re.findall(r"<!-- test: (mongo-config|mongo-rotate) -->\n```\w*\n(.*?)```", pathlib.Path("docs/servers.md").read_text(), re.DOTALL):
        (directory / name).write_text(block.replace("/srv", str(directory)).replace("10.1.0.7", "127.0.0.1"))
    (directory / "systemctl").write_text(MOCK_SYSTEMCTL)
    (directory / "systemctl").chmod(0o700)
    (directory / "data").mkdir()
    host.write_config("[[service]]\nname = 'mongo'\ninstance = 'm1'\n[service.files]\ndirectory = 'mongo-tls'\nextra = ['combined.pem']\n"
                      f"reload_command = ['{mongod_path.with_name('python3')}', '{directory}/mongo-rotate']\n")
    environment = dict(os.environ, PATH=f"{directory}:{os.environ['PATH']}")

    def start_mongod() -> subprocess.Popen[bytes]:
        return cluster.start_process("mongod", [mongod_path, "--config", directory / "mongo-config", "--dbpath", directory / "data", "--nounixsocket", "--wiredTigerCacheSizeGB", "0.25"])

    def supervise_mongod(duration: float) -> None:
        nonlocal server
        deadline = time.monotonic() + duration
        while time.monotonic() < deadline:
            if request_path.exists():
                print("systemctl", request_path.read_text().strip())
                request_path.unlink()
                if server.poll() is None:
                    server.terminate()
                    server.wait()
                    server = start_mongod()
            time.sleep(0.1)

    host.start_agent(env=environment)
    lib.wait_until((files_directory / "combined.pem").exists, 30, "combined.pem")
    server = start_mongod()
    connectors_lib.wait_until_ready(host)
    for member in ("r1", "r2", "r3"):
        cluster.stop_replica(member)
    lib.wait_until(lambda: connectors_lib.has_expired(files_directory), 40, "the expiry of the certificate")
    if not lib.IS_CONTROL:
        host.agent.terminate()
        host.agent.wait()
        host.start_agent(env=environment)
    supervise_mongod(45)
    for member in ("r1", "r2", "r3"):
        cluster.start_replica(member)
    lib.wait_until(lambda: not connectors_lib.has_expired(files_directory), 60, "a new certificate")
    supervise_mongod(20)
    print(*[line for line in cluster.read_log("mongod").splitlines() if '"s":"F"' in line], *connectors_lib.list_problems(host), sep="\n")
    return server.poll() is not None, f"20 s after the renewal mongod has exit code {server.poll()}"


lib.run_check(check_mongodb_recipe)
