"""A healthy cluster is reported as "no quorum" if an operator signs a request file that was written without its key.

With --control the file has `--valid-for 1h` instead of the default.
"""
from restore_lib import IS_CONTROL, Cluster, HarnessError, format_output, run_scenario


def submit_operator_request(cluster: Cluster) -> tuple[bool, str]:
    cluster.create_cluster()
    cluster.run_command("key", "generate", "deploy.key")
    cluster.run_command("operator", "set", "deploy", "--key", "deploy.pub", "--service", "web-*")
    flags = ("--valid-for", "1h") if IS_CONTROL else ()
    cluster.join_host("web-1").run_command("group", "set", "web", "--service", "web-*", "--out", "change.pem", *flags)
    cluster.run_command("request", "sign", "change.pem", "--admin-key", "deploy.key")
    result = cluster.run_command("request", "submit", "change.pem", check=False)
    if not cluster.get_serving_status():
        raise HarnessError("fewer than 7 members serve")
    return "no quorum" in result.stderr, f"exit code {result.returncode}: {format_output(result)}"


run_scenario(submit_operator_request)
