"""`log search` and `host report` omit entries that the running auditor has verified, and the runbook's `audit --once` cannot update it.

With --control the auditor is stopped first.
"""
import json

from operator_lib import IS_CONTROL, Cluster, format_output, log_step, run_scenario, wait_until


def get_verified_size(cluster: Cluster) -> int:
    events = [json.loads(line) for line in cluster.read_log("auditor").splitlines() if line.startswith("{") and line.endswith("}")]
    return max((event["size"] for event in events if event["event"] == "verified"), default=0)


def check_running_auditor(cluster: Cluster) -> tuple[bool, str]:
    cluster.create_cluster()
    host = cluster.join_host("web-17")
    cluster.start_process("auditor", "audit", "--json", "--watch", "web", *cluster.list_log_flags())
    wait_until("the auditor has finished a pass", lambda: get_verified_size(cluster))
    index = host.issue_certificate("stolen")
    revocation_index = cluster.run_json("host", "revoke", "web-17")["index"]
    wait_until("the auditor has verified the revocation", lambda: get_verified_size(cluster) > revocation_index)
    log_step(f"the auditor has verified {get_verified_size(cluster)} entries, with the certificate at index {index}")
    if IS_CONTROL:
        cluster.stop_processes(["auditor"])

    audit = cluster.run_command("audit", "--once", *cluster.list_log_flags(), check=False)
    log_step(f"audit --once exits with {audit.returncode}: {format_output(audit, 120)}")
    search = cluster.run_command("log", "search", "web", check=False)
    log_step(f"log search exits with {search.returncode}: {format_output(search)}")
    report = cluster.run_json("host", "report", "web-17", "--since", "2d")
    indexes = [certificate["index"] for certificate in report["certificates"] or []]
    return search.returncode != 0 or index not in indexes, (
        f"after the auditor has verified index {index}, log search exits with {search.returncode}, "
        f"host report lists the certificates {indexes}, and audit --once exits with {audit.returncode}")


run_scenario(check_running_auditor)
