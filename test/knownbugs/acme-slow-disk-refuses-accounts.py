"""An ACME client registers and gets a certificate (docs/workloads.md), although each fsync of the agent takes 6 s.

With --control each takes 3 s.
"""
import base64
import os
import subprocess
import time
from pathlib import Path

from restore_lib import DOMAIN, IS_CONTROL, Cluster, HarnessError, format_output, log_step, run_scenario

SYNC_DELAY = 3 if IS_CONTROL else 6
ATTEMPT_COUNT = 2
BINDING_KEY = base64.urlsafe_b64encode(os.urandom(32)).decode().rstrip("=")


def run_certbot(directory: str) -> subprocess.CompletedProcess[str]:
    result = subprocess.run(["certbot", "certonly", "--non-interactive", "--server", "http://127.0.0.1:7755/directory", "--agree-tos", "--force-renewal",
                             "--register-unsafely-without-email", "--eab-kid", "h1.wiki", f"--eab-hmac-key={BINDING_KEY}",
                             "--webroot", "--webroot-path", os.path.dirname(directory), "--domains", f"wiki.svc.{DOMAIN}",
                             "--config-dir", directory, "--work-dir", directory, "--logs-dir", directory], capture_output=True, text=True, timeout=100)
    log_step(f"certbot in {os.path.basename(directory)} exited with {result.returncode}: {format_output(result)}")
    return result


def check_registration(cluster: Cluster) -> tuple[bool, str]:
    cluster.create_cluster()
    host = cluster.join_host("h1")
    key_path, config_path = Path(host.get_path("wiki.key")), Path(host.get_path("septet.toml"))
    key_path.touch(0o600)
    key_path.write_text(BINDING_KEY)
    host.write_config({"wiki": None})
    config_path.write_text(config_path.read_text().replace("[agent]\n", '[agent]\nacme_listen = "127.0.0.1:7755"\n')
                           .replace('files.directory = "wiki"', 'acme.key_file = "wiki.key"'))
    host.start_agent()
    if run_certbot(cluster.get_path("existing")).returncode != 0:
        raise HarnessError("certbot has failed without a delay")
    with subprocess.Popen(["strace", "-f", "-o", os.devnull, "-e", "trace=fsync,fdatasync", "-e", f"inject=fsync,fdatasync:delay_enter={SYNC_DELAY}s",
                           "-p", str(cluster.processes["h1"].pid)], stderr=subprocess.PIPE, text=True) as tracer:
        try:
            if "attached" not in (line := tracer.stderr.readline()):
                raise HarnessError(line)
            if run_certbot(cluster.get_path("existing")).returncode != 0:
                return True, "the renewal has failed"
            for _ in range(ATTEMPT_COUNT):
                if run_certbot(cluster.get_path("new")).returncode == 0:
                    return False, "the new account has a certificate"
                time.sleep(3 * SYNC_DELAY)  # The write and its rollback end.
        finally:
            tracer.kill()
    return True, f"{ATTEMPT_COUNT} of {ATTEMPT_COUNT} registrations failed; /readyz returns {host.get_readiness()[0]}"


run_scenario(check_registration)
