"""A healthy cluster answers a replaced admin's request file, and that admin's `host list`, with exit code 4.

With --control the file is valid for under an hour, and the list is read with a current admin's key.
"""
from operator_lib import run_logged_command
from restore_lib import IS_CONTROL, Cluster, format_output, run_scenario


def check_exit_codes(cluster: Cluster) -> tuple[bool, str]:
    cluster.create_cluster()
    cluster.run_command("key", "generate", "dave.key")
    cluster.run_command("group", "delete", "all", "--out", "request.pem", *(["--valid-for", "30m"] if IS_CONTROL else []))
    cluster.run_command("admin", "set", "--admin", "bob.pub", "--admin", "carol.pub", "--admin", "dave.pub")
    submission = run_logged_command(cluster, "request", "submit", "request.pem")
    listing = run_logged_command(cluster, "host", "list", "--admin-key", "bob.key" if IS_CONTROL else "alice.key")
    cluster.wait_until_serving()
    return submission.returncode != 3 or listing.returncode == 4, (
        f"with 7 members serving, host list exits with {listing.returncode} and request submit with {submission.returncode}: {format_output(submission, 120)}")


run_scenario(check_exit_codes)
