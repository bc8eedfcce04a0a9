"""Raising the state version to 3 revokes a root that was created after an earlier recovery with a loss.

Release 17dd522 recovers with a loss, and the admins rotate the root to end the lost certificates. The cluster is then upgraded.
With --control the log passes the dropped size before the root is rotated.
"""
import os
import subprocess

import restore_lib
from cryptography import x509
from restore_lib import IS_CONTROL, Cluster, HarnessError, Host, format_output, log_step, run_scenario, wait_until

restore_lib.PREVIOUS_RELEASE = "17dd522"


def verify_chain(host: Host, directory: str) -> subprocess.CompletedProcess[str]:
    """Checks the CRL of every certificate of the chain, as nginx and PostgreSQL do."""
    trust_path = host.get_path("roots-and-crls.pem")
    with open(trust_path, "w") as file:
        file.write(host.run_command("cert", "root").stdout + host.run_command("crl").stdout)
    command = ["openssl", "verify", "-crl_check_all", "-CAfile", trust_path, os.path.join(host.cluster.directory, directory, "cert.pem")]
    return subprocess.run(command, capture_output=True, text=True)


def check_root_after_upgrade(cluster: Cluster) -> tuple[bool, str]:
    cluster.create_cluster(program=cluster.build_previous_release())
    host = cluster.join_host("h1")
    cluster.update_mirror()
    cluster.append_entries(host, 100)
    host.issue_certificate("lost")
    cluster.restore_replicas()
    log_step(cluster.recover_cluster("--accept-loss", "--receipt", "lost/receipt.tlog-proof").splitlines()[0].split(";")[-1])
    if IS_CONTROL:
        cluster.append_entries(host, 110)
    cluster.run_command("root", "rotate")
    wait_until("root 1 is active", lambda: cluster.run_command("root", "activate", 1, check=False).returncode == 0)
    cluster.run_command("root", "retire", 0)
    host.issue_certificate("before")
    root = x509.load_pem_x509_certificate(host.run_command("cert", "root").stdout.encode())

    cluster.upgrade_replicas()
    if verify_chain(host, "before").returncode != 0:
        raise HarnessError("the certificate is invalid before the state version is raised")
    cluster.run_command("parameters", "set", "--state-version", 3)
    host.issue_certificate("after")
    results = [verify_chain(host, directory) for directory in ("before", "after")]
    if any(result.returncode != 0 for result in results):
        return True, (f"after step 4 the CRL lists the active root (serial number {root.serial_number}); "
                      f"openssl verify -crl_check_all of a new certificate prints: {format_output(results[1])}")
    return False, "certificates from before and after step 4 pass openssl verify -crl_check_all"


run_scenario(check_root_after_upgrade)
