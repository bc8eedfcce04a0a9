"""Shared code of the roots-*.py scripts, which use the cluster of restore_lib."""
import os
import re
import subprocess

from restore_lib import Cluster, Host, format_output, wait_until


def list_roots(cluster: Cluster) -> dict[int, str]:
    """Returns the status of each root ID."""
    output = cluster.run_command("root", "list", "--timeout", "4s", check=False).stdout
    return {int(root_id): status for root_id, status in re.findall(r"(?m)^(\d+) .*?\b(pending|active|retiring|retired)\b", output)}


def wait_for_root(cluster: Cluster, root_id: int, status: str, timeout: int = 50) -> None:
    wait_until(f"root {root_id} is {status}", lambda: list_roots(cluster).get(root_id) == status, timeout)


def start_host(cluster: Cluster, name: str) -> Host:
    host = cluster.join_host(name)
    host.write_config({"web": f"10.0.0.{cluster.host_count}:1"})
    host.start_agent()
    return host


def verify_files(hosts: list[Host]) -> list[str]:
    """Returns the errors of OpenSSL for each host's certificate, with each host's bundle and CRLs."""
    errors = []
    for verifier in hosts:
        for peer in hosts:
            directory = os.path.realpath(verifier.get_path("web", "current"))
            result = subprocess.run(["openssl", "verify", "-crl_check_all", "-CAfile", f"{directory}/bundle.pem", "-CRLfile", f"{directory}/crl.pem",
                                     peer.get_path("web", "cert.pem")], capture_output=True, text=True)
            if result.returncode != 0:
                errors.append(f"{verifier.name} rejects {peer.name}: {format_output(result, 160)}")
    return errors
