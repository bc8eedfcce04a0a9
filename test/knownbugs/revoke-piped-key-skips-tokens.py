"""`septet host revoke --keep-token` does not name the host's usable join token if its first signing key comes from a pipe.

With --control the key comes from a file.
"""
from restore_lib import IS_CONTROL, PROGRAM, Cluster, format_output, run_scenario


def check_token_warning(cluster: Cluster) -> tuple[bool, str]:
    cluster.create_cluster()
    cluster.join_host("h1")
    key_argument = "alice.key" if IS_CONTROL else "<(cat alice.key)"
    result = cluster.run_command("-c", f'"$0" host revoke h1 --keep-token --admin-key {key_argument} --admin-key bob.key', PROGRAM, program="bash")
    return "septet token revoke" not in result.stderr, format_output(result)


run_scenario(check_token_warning)
