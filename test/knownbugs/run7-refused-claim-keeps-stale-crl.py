"""After a restart of the agent, a command whose next certificate is refused gets no further CRL, and accepts revoked peers with its valid certificate.

The control does not restart the agent.
"""
import os
import subprocess
import time
from pathlib import Path

from hosts_lib import get_agent_status, start_ready_agent
from names_lib import IS_CONTROL, Cluster, format_service, get_program, require, run_check, wait_until


def is_accepted(trust_directory: Path, certificate_directory: Path) -> bool:
    return subprocess.run(["openssl", "verify", "-crl_check", "-CAfile", trust_directory / "bundle.pem", "-CRLfile", trust_directory / "crl.pem",
                           certificate_directory / "cert.pem"], capture_output=True).returncode == 0


def check(cluster: Cluster) -> tuple[bool, str]:
    cluster.start_dev()
    host = cluster.join_host("h1")
    host.write_config(f"api_socket = 'agent.sock'\n[[claim]]\nuser = '{os.geteuid()}'\nservices = ['*']\n" + format_service("configured", "c1", "10.1.0.1:80"))
    start_ready_agent(host)
    command_files, configured_files, peer_files = cluster.directory / "command", host.config_path.with_name("tls-configured-c1"), cluster.directory / "peer"
    cluster.start_process("run", [get_program("septet"), "run", "--config", host.config_path, "job", "--", "sh", "-c", f'ln -s "$SEPTET_CREDENTIALS" {command_files}; exec sleep 600'])
    wait_until(command_files.exists, 30, "the command")
    cluster.run_septet("cert", "issue", "peer", "--instance", "p1", "--out", peer_files)
    require(is_accepted(command_files, peer_files), "the command refuses the unrevoked peer")

    cluster.run_septet("group", "set", "test", "--service", "other")
    if not IS_CONTROL:
        host.agent.terminate()
        host.agent.wait(30)
        host.start_agent()
        wait_until(lambda: get_agent_status(host), 30, "the restarted agent")
    cluster.run_septet("cert", "revoke", peer_files)
    wait_until(lambda: not is_accepted(configured_files, peer_files), 30, "the revocation in the files of the configured instance, which is not granted either")
    time.sleep(40)
    require(is_accepted(configured_files, command_files), "the command's own certificate is not valid")
    has_bug = is_accepted(command_files, peer_files)
    return has_bug, f"40 s after the configured instance, the command {'still accepts' if has_bug else 'refuses'} the revoked peer"


run_check(check)
