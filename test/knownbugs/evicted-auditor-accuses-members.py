"""After 17 recoveries, the auditor reports a receipt that the first has dropped as a fork, and `evidence verify` names correct members as faulty.

With --control there are 16 recoveries, so the latest records include the first.
"""
from pathlib import Path

from evicted_lib import run_recoveries
from restore_lib import Cluster, format_output, run_scenario


def check_evidence(cluster: Cluster) -> tuple[bool, str]:
    cluster.create_cluster()
    host = cluster.join_host("h1")
    cluster.update_mirror()
    host.issue_certificate("lost")
    run_recoveries(cluster)
    audit = cluster.run_command("audit", "--once", "--dir", "audit", "--head", "lost/receipt.tlog-proof", *cluster.list_log_flags(), check=False)
    for path in Path(cluster.get_path("audit")).glob("evidence/*"):
        result = cluster.run_command("evidence", "verify", path, check=False)
        return True, f"the auditor has written evidence, and evidence verify exits with {result.returncode}: {format_output(result, 900)}"
    return not audit.stdout.startswith("loss:"), f"the audit exits with {audit.returncode}: {format_output(audit)}"


run_scenario(check_evidence)
