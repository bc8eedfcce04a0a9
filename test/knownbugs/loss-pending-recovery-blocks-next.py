"""A survivor fails for good during a recovery, and the abandoned members return. Six members run, and no recovery can be created.

With --control the first recovery is signed and not submitted.
"""
from loss_lib import HOLDERS, SURVIVORS, lose_data
from restore_lib import IS_CONTROL, Cluster, format_output, log_step, run_scenario, wait_until


def check_second_recovery(cluster: Cluster) -> tuple[bool, str]:
    cluster.create_cluster()
    host = cluster.join_host("h1")
    cluster.stop_replicas(SURVIVORS)
    host.issue_certificate("kept")
    lose_data(cluster)
    cluster.run_command("recover", "--abandon", "r6,r7", "--timeout", "30s", "--out", "first.pem")
    cluster.stop_replicas([2])
    if not IS_CONTROL:
        cluster.run_command("request", "submit", "first.pem")
        wait_until("four members have the recovery", lambda: sum(bool(report.get("has_pending_recovery")) for report in cluster.list_reports()) == 4)
    cluster.start_replicas(HOLDERS)
    cluster.wait_for_learners(0, 6)
    refusals = []
    for flags in (["r2"], ["r2", "--accept-loss"], ["r6,r7"], ["r2,r6,r7"]):
        result = cluster.run_command("recover", "--abandon", *flags, "--timeout", "15s", check=False)
        log_step(f"recover --abandon {' '.join(flags)} exited with {result.returncode}: {format_output(result)}")
        if result.returncode == 0:
            cluster.wait_until_serving(5)
            return False, "the second recovery has resumed the cluster"
        refusals.append(format_output(result))
    return True, f"six members run, and all {len(refusals)} recoveries are refused; --abandon r2 gives: {refusals[0]}"


run_scenario(check_second_recovery)
