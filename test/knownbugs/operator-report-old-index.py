"""With an auditor's directory from the previous release, `host report` and `log search` omit earlier enrolments without a warning.

With --control the audit after the upgrade uses a new directory.
"""
from operator_lib import LOG_ADDRESS, run_logged_command
from restore_lib import IS_CONTROL, Cluster, run_scenario


def check_old_index(cluster: Cluster) -> tuple[bool, str]:
    cluster.create_cluster(program=cluster.build_previous_release())
    cluster.join_host("earlier")
    cluster.run_command("audit", "--once", "--log", LOG_ADDRESS, "--dir", "old-audit")
    cluster.upgrade_replicas()
    cluster.join_host("later")
    directory = "new-audit" if IS_CONTROL else "old-audit"
    cluster.run_command("audit", "--once", "--log", LOG_ADDRESS, "--dir", directory)
    cluster.run_command("log", "search", "--host", "earlier", "--operation", "Enroll", "--dir", directory)  # the index has the record
    failures = []
    for arguments in (("host", "report", "later"), ("log", "search", "--operation", "Enroll")):
        result = run_logged_command(cluster, *arguments, "--dir", directory)
        output = result.stdout + result.stderr
        if result.returncode == 0 and "earlier" not in output and "new directory" not in output:
            failures.append(" ".join(arguments[:2]))
    return bool(failures), f"the commands that silently omit the earlier host of the same token are {failures}"


run_scenario(check_old_index)
