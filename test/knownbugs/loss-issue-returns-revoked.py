"""A `cert issue` that spans a recovery succeeds with a certificate that the recovery has already revoked.

r5 and r7 withhold their cosignatures and the client is paused, only to fix the timing. With --control no member is abandoned.
"""
import signal
import time

from known_lib import load_certificate, passes_openssl_verify
from loss_lib import HOLDERS, list_revoked_serials, lose_data
from restore_lib import IS_CONTROL, PROGRAM, Cluster, HarnessError, run_scenario


def check_issue_across_recovery(cluster: Cluster) -> tuple[bool, str]:
    cluster.create_cluster()
    host, _ = cluster.join_host("h1"), cluster.join_host("h2")
    cluster.stop_replicas([5, 7])
    for name in ("r5", "r7"):
        cluster.start_process(name, "liar", "--config", f"{name}/replica.toml", "--behaviour", "no-cosignatures", program=PROGRAM + "-fleet")
    cluster.wait_until_serving()
    cluster.stop_replicas([1, 6])
    call = cluster.start_process("call", "cert", "issue", "web", "--instance", "pending", "--out", "pending", "--timeout", "90s", machine="h2")
    lose_data(cluster)
    if call.poll() is not None:
        raise HarnessError(f"the client exited with {call.returncode} before the recovery")
    call.send_signal(signal.SIGSTOP)
    if IS_CONTROL:
        cluster.start_replicas(HOLDERS)
        cluster.wait_for_learners(3)
        cluster.recover_cluster()
    else:
        print(cluster.recover_cluster("--abandon", "r6,r7", member_count=5))
    revoked = sorted(list_revoked_serials(host))
    time.sleep(6)  # This exceeds the staleness bound of 5 s.
    call.send_signal(signal.SIGCONT)
    if call.wait() != 0:
        return False, f"cert issue exited with {call.returncode}: {cluster.read_log('call')}"
    serial = load_certificate(cluster.get_path("pending", "cert.pem")).serial_number
    return not passes_openssl_verify(host, "pending"), f"cert issue exited with 0 and serial number {serial}; the CRL listed {revoked} 6 s before it returned"


run_scenario(check_issue_across_recovery)
