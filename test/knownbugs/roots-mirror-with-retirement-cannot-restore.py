"""A mirror that has the retirement of a root cannot restore the cluster once the ceremony that erases that root's shares has ended.

A stopped member delays that ceremony until after the update of the mirror. With --control the mirror is updated again after the ceremony.
"""
import time

from restore_lib import IS_CONTROL, Cluster, HarnessError, format_output, run_scenario, wait_until
from roots_lib import start_host, verify_files, wait_for_root


def check_mirror(cluster: Cluster) -> tuple[bool, str]:
    cluster.create_cluster()
    host = start_host(cluster, "h1")
    cluster.run_command("root", "rotate")
    wait_for_root(cluster, 1, "pending")
    cluster.run_command("root", "activate", 1)
    cluster.stop_replicas([7])
    cluster.run_command("root", "retire", 0)
    wait_for_root(cluster, 0, "retired")
    print(cluster.run_command("root", "list").stdout)
    cluster.update_mirror()
    cluster.start_replicas([7])
    cluster.wait_until_serving()
    wait_until("the key ceremony ends", lambda: "ceremony" not in cluster.run_command("status").stdout)
    if IS_CONTROL:
        cluster.update_mirror()
    cluster.append_entries(host, 1)
    time.sleep(2)  # A replica saves its size mark once a second.
    cluster.restore_replicas()
    time.sleep(2)  # The members exchange their learner marks.
    cluster.run_command("recover", "--accept-loss", "--timeout", "30s", "--out", "recovery.pem")
    result = cluster.run_command("request", "submit", "recovery.pem", "--timeout", "30s", check=False)
    if "has erased the key shares" in result.stderr:
        return True, f"the members refuse a log in which root 0 is retired: {format_output(result)}"
    if result.returncode != 0:
        raise HarnessError(f"request submit exited with {result.returncode}: {format_output(result)}")
    cluster.wait_until_serving()
    host.issue_certificate("after")
    wait_until("OpenSSL accepts the files of h1", lambda: not verify_files([host]))
    return False, "the restored cluster issues certificates"


run_scenario(check_mirror)
