"""`host revoke` leaves the second of a host's three tokens usable, also for the revoked name, and nothing warns about it.

With --control the host presents only two tokens.
"""
import os

from loop_lib import IS_CONTROL, Cluster, HarnessError, get_last_line, log_step, run_scenario


def check_middle_token(cluster: Cluster) -> tuple[bool, str]:
    cluster.start()
    join_arguments = ("host", "join", "--name", "h2", "--datacenter", "dc1", "--token")
    for token_path in ["first.token", "second.token"] + ([] if IS_CONTROL else ["third.token"]):
        cluster.run_checked("token", "create", "all", "--uses", 10, "--out", token_path)
        cluster.run_checked(*join_arguments, token_path, config=os.path.join(cluster.directory, "h2", "septet.toml"))
    revocation = cluster.run_command("host", "revoke", "h2")
    if revocation.returncode != 0:
        raise HarnessError(f"host revoke exited with {revocation.returncode}: {get_last_line(revocation)}")
    log_step(revocation.stdout + revocation.stderr)
    has_warning = "token revoke" in revocation.stderr + cluster.run_command("doctor").stdout
    result = cluster.run_command(*join_arguments, "second.token", config=os.path.join(cluster.directory, "rejoined", "septet.toml"))
    if result.returncode not in (0, 3):
        raise HarnessError(f"host join exited with {result.returncode}: {get_last_line(result)}")
    return result.returncode == 0 and not has_warning, f"has_warning={has_warning}; the revoked host's join with second.token: {get_last_line(result)}"


run_scenario(check_middle_token)
