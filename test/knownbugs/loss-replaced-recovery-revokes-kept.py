"""A recovery that did not complete, and that a recovery without a lost entry has replaced, revokes confirmed certificates.

With --control the first recovery is signed and not submitted.
"""
from known_lib import passes_openssl_verify
from loss_lib import HOLDERS, SURVIVORS, list_revoked_serials, lose_data
from restore_lib import IS_CONTROL, Cluster, HarnessError, format_output, log_step, run_scenario, wait_until


def check_replaced_recovery(cluster: Cluster) -> tuple[bool, str]:
    cluster.create_cluster()
    host = cluster.join_host("h1")
    cluster.stop_replicas(SURVIVORS)
    serials = [host.issue_certificate(f"kept{number}") for number in range(3)]
    lose_data(cluster)
    cluster.run_command("recover", "--abandon", "r6,r7", "--timeout", "30s", "--out", "first.pem")
    cluster.stop_replicas([2])
    cluster.start_replicas(HOLDERS)
    wait_until("six members hold the certificates", lambda: sum(report["size"] > serials[-1] for report in cluster.list_reports()) == 6)
    if not IS_CONTROL:
        log_step(format_output(cluster.run_command("request", "submit", "first.pem")))
        wait_until("the members wait for r2", lambda: "the votes of r2" in cluster.run_command("status", machine="monitor", check=False).stdout)
    description = cluster.recover_cluster("--abandon", "r2", "--receipt", "kept2/receipt.tlog-proof", member_count=6)
    print(description)
    if "LOSE the committed entries" in description:
        raise HarnessError("the second recovery names lost entries, expected none")
    host.issue_certificate("later")
    revoked = sorted(list_revoked_serials(host).intersection(serials))
    return bool(revoked), f"the CRL lists {revoked} of the kept serial numbers {serials}; openssl accepts the last: {passes_openssl_verify(host, 'kept2')}"


run_scenario(check_replaced_recovery)
