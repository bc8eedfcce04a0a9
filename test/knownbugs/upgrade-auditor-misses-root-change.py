"""The auditor gives no warning about a mirror that the scheduled retirement of a root has made unable to restore the cluster.

The mirror is updated after `root rotate`, once the new root is active. With --control it is updated after the retirement too.
"""
import time

from operator_lib import parse_events, run_logged_command
from restore_lib import IS_CONTROL, Cluster, HarnessError, format_output, run_scenario, wait_until


def check_mirror_warning(cluster: Cluster) -> tuple[bool, str]:
    cluster.create_cluster("--cert-lifetime", "20s", "--max-clock-skew", "4s")
    cluster.run_command("root", "rotate")
    wait_until("root 0 is retiring", lambda: "retiring" in cluster.run_command("root", "list").stdout)
    cluster.update_mirror()
    wait_until("root 0 is retired", lambda: "retired" in cluster.run_command("root", "list").stdout)
    time.sleep(2)
    wait_until("no ceremony is pending", lambda: "ceremony" not in cluster.run_command("status", machine="monitor").stdout)
    if IS_CONTROL:
        cluster.update_mirror()
    audit = cluster.run_command("audit", "--once", "--json", "--log", "mirror", *cluster.list_log_flags())
    has_warning = any("restore" in event["message"] for event in parse_events(audit, "warning"))

    cluster.restore_replicas()
    result = run_logged_command(cluster, "recover", "--accept-loss", "--timeout", "30s")
    if result.returncode == 0:
        cluster.wait_until_serving()
        return False, "the mirror has restored the cluster"
    if "erased" not in result.stderr:
        raise HarnessError(format_output(result))
    return not has_warning, f"the audit passed {'with a' if has_warning else 'without'} warning, and recover exits with {result.returncode}: {format_output(result, 200)}"


run_scenario(check_mirror_warning)
