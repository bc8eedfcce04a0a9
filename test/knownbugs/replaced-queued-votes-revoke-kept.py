"""RecordLoss requests that were queued for a stalled recovery commit after its replacement, and revoke the certificates that it has kept.

With --control r2 stops before the first recovery is submitted.
"""
# Timing-dependent.
import time

from known_lib import passes_openssl_verify
from loss_lib import HOLDERS, SURVIVORS, list_revoked_serials, lose_data
from restore_lib import IS_CONTROL, Cluster, HarnessError, format_output, log_step, poll_until, run_scenario, wait_until


def check_queued_votes(cluster: Cluster) -> tuple[bool, str]:
    cluster.create_cluster()
    host = cluster.join_host("h1")
    cluster.stop_replicas(SURVIVORS)
    serials = [host.issue_certificate(f"kept{number}") for number in range(3)]
    lose_data(cluster)
    time.sleep(2)  # The learners catch up.
    cluster.run_command("recover", "--abandon", "r6,r7", "--timeout", "30s", "--out", "first.pem")
    cluster.stop_replicas([2, 5] if IS_CONTROL else [5])
    log_step(format_output(cluster.run_command("request", "submit", "first.pem", "--timeout", "3s", check=False)))
    time.sleep(2)
    cluster.stop_replicas([2])
    cluster.start_replicas([5])
    time.sleep(5)
    cluster.start_replicas(HOLDERS)
    wait_until("six members hold the certificates", lambda: sum(report["size"] > serials[-1] for report in cluster.list_reports()) == 6)
    if "LOSE the committed entries" in cluster.recover_cluster("--abandon", "r2", "--receipt", "kept2/receipt.tlog-proof", member_count=6):
        raise HarnessError("the second recovery names lost entries, expected none")
    host.issue_certificate("later")
    log_step(f"before r2 returns, the CRL lists {sorted(list_revoked_serials(host))}")
    cluster.start_replicas([2])
    cluster.wait_until_serving()
    revoked = poll_until(lambda: sorted(list_revoked_serials(host).intersection(serials)), 5)
    return bool(revoked), f"the CRL lists {revoked} of the kept serial numbers {serials}; openssl accepts the last: {passes_openssl_verify(host, 'kept2')}"


run_scenario(check_queued_votes)
