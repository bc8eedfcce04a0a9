"""An operator must be able to revoke its host although a certificate of another service, released and since revoked, was issued to it.

The control revokes the instance without the release.
"""
from pathlib import Path

from authz_lib import EXIT_REJECTED, IS_CONTROL, Cluster, HarnessError, describe_result, join_host, run_script, run_septet


def run_test(directory: Path) -> tuple[bool, str]:
    cluster, operator_key = Cluster(directory / "cluster"), directory / "operator.key"
    run_septet("key", "generate", operator_key)
    cluster.run_command("operator", "set", "web", "--key", directory / "operator.pub", "--service", "web")
    cluster.run_command("group", "set", "web", "--service", "web", "--service", "billing")
    cluster.create_token("web", directory / "web.token", 1)
    host_config = directory / "host" / "septet.toml"
    join_host(host_config, directory / "web.token", "node1")
    run_septet("cert", "issue", "billing", "--instance", "b1", "--out", directory / "b1", "--config", host_config)
    if not IS_CONTROL:
        cluster.run_command("instance", "release", "billing", "--instance", "b1")
    cluster.run_command("instance", "revoke", "billing", "--instance", "b1")
    cluster.run_command("group", "set", "web", "--service", "web")
    result = cluster.run_command("host", "revoke", "node1", "--operator-key", operator_key, check=False)
    if result.returncode not in (0, EXIT_REJECTED):
        raise HarnessError(describe_result(result))
    return result.returncode != 0, f"the operator of web revokes a host whose only other certificate is revoked: {describe_result(result)}"


run_script(run_test)
