"""`septet audit --head` ignores a receipt that it reads from a pipe, and passes a log that has lost that receipt's entry.

With --control the receipt is a regular file.
"""
import subprocess

from restore_lib import IS_CONTROL, PROGRAM, Cluster, HarnessError, format_output, run_scenario


def audit_lost_receipt(cluster: Cluster) -> tuple[bool, str]:
    cluster.create_cluster()
    host = cluster.join_host("web-1")
    cluster.update_mirror()
    host.issue_certificate("w1")
    cluster.restore_replicas()
    cluster.recover_cluster("--accept-loss", "--receipt", "w1/receipt.tlog-proof")
    head_argument = "w1/receipt.tlog-proof" if IS_CONTROL else "<(cat w1/receipt.tlog-proof)"
    result = subprocess.run(["bash", "-c", f'"$0" audit --once "$@" --head {head_argument}', PROGRAM, *cluster.list_log_flags()],
                            cwd=cluster.directory, env=cluster.build_environment("admin"), capture_output=True, text=True, timeout=120)
    summary = f"the audit exits with {result.returncode}: {format_output(result, 600)}"
    if result.returncode not in (0, 2, 6):
        raise HarnessError(summary)
    return result.returncode == 0, summary


run_scenario(audit_lost_receipt)
