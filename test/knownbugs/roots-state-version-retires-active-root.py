"""Raising the state version repeats a dropped cancellation of a root rotation, although the admins have activated that root since the recovery.

With --control the dropped entries have no cancellation.
"""
import re
import subprocess
import time

from restore_lib import IS_CONTROL, Cluster, format_output, poll_until, run_scenario, wait_until


def list_roots(cluster: Cluster) -> dict[int, str]:
    """Returns the status of each root ID."""
    output = cluster.run_command("root", "list").stdout
    return {int(root_id): status for root_id, status in re.findall(r"(?m)^(\d+) .*?\b(pending|active|retiring|retired)\b", output)}


def check_active_root(cluster: Cluster) -> tuple[bool, str]:
    cluster.create_cluster(program=cluster.build_previous_release("17dd522"))
    cluster.upgrade_replicas()
    host = cluster.join_host("h1")
    cluster.run_command("root", "rotate")
    wait_until("root 1 is pending", lambda: list_roots(cluster).get(1) == "pending")
    cluster.update_mirror()
    cluster.stop_replicas([7])
    cluster.run_command("group", "set", "lost", "--service", "web")
    if not IS_CONTROL:
        cluster.run_command("root", "retire", 1)
    cluster.restore_replicas()
    time.sleep(2)  # The members exchange their learner marks.
    cluster.recover_cluster("--accept-loss")
    cluster.run_command("root", "activate", 1)
    host.issue_certificate("i1")
    cluster.run_command("parameters", "set", "--state-version", 3)
    poll_until(lambda: list_roots(cluster)[1] != "active", 5)
    with open(cluster.get_path("roots.pem"), "w") as file:
        file.write(cluster.run_command("cert", "root").stdout)
    result = subprocess.run(["openssl", "verify", "-CAfile", "roots.pem", "i1/cert.pem"], cwd=cluster.directory, capture_output=True, text=True)
    return result.returncode != 0, f"the roots are {list_roots(cluster)}; OpenSSL on a certificate from after the recovery: {format_output(result)}"


run_scenario(check_active_root)
