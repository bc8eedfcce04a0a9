"""A lost certificate leaves the CRL and is valid again, if the lost entries had raised the certificate lifetime.

With --control the mirror includes the change of the lifetime.
"""
from known_lib import load_certificate, passes_openssl_verify
from loss_lib import list_revoked_serials
from restore_lib import IS_CONTROL, Cluster, log_step, poll_until, run_scenario, wait_until


def check_revocation_lifetime(cluster: Cluster) -> tuple[bool, str]:
    cluster.create_cluster("--cert-lifetime", "20s", "--max-clock-skew", "4s", "--retention", "24h")
    host = cluster.join_host("h1")
    host.issue_certificate("kept")
    cluster.update_mirror()
    cluster.run_command("parameters", "set", "--cert-lifetime", "1h")
    if IS_CONTROL:
        size = cluster.get_status()["size"]
        wait_until("the mirror has the change", lambda: cluster.update_mirror() >= size)
    serial = host.issue_certificate("lost")
    cluster.restore_replicas()
    cluster.recover_cluster("--accept-loss", "--receipt", "lost/receipt.tlog-proof")
    wait_until(f"the CRL lists serial number {serial}", lambda: serial in list_revoked_serials(host))
    log_step(f"the CRL lists serial number {serial}")
    if not poll_until(lambda: passes_openssl_verify(host, "lost"), 60, 1):
        return False, f"serial number {serial} is still revoked after 60 s"
    expiry = load_certificate(cluster.get_path("lost", "cert.pem")).not_valid_after
    return True, f"the CRL no longer lists the lost serial number {serial}, and openssl verify -crl_check accepts it until {expiry} UTC"


run_scenario(check_revocation_lifetime)
