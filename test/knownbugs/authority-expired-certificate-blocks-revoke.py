"""An operator must be able to revoke a host of its group although an earlier, revoked host of that name had released another service's certificates.

The control revokes the later host before the first of those certificates has expired.
"""
import time
from pathlib import Path

from authz_lib import EXIT_REJECTED, IS_CONTROL, Cluster, HarnessError, describe_result, join_host, run_script, run_septet

LIFETIME = 40


def run_test(directory: Path) -> tuple[bool, str]:
    cluster, operator_key = Cluster(directory / "cluster", "--cert-lifetime", f"{LIFETIME}s"), directory / "operator.key"
    run_septet("key", "generate", operator_key)
    cluster.run_command("operator", "set", "web", "--key", directory / "operator.pub", "--service", "web")
    for group in ("billing", "web"):
        cluster.run_command("group", "set", group, "--service", group)
        cluster.create_token(group, directory / f"{group}.token", 1)
    first_config = directory / "first" / "septet.toml"
    join_host(first_config, directory / "billing.token", "node1")
    start = time.monotonic()
    for delay in (0, LIFETIME * 3 / 4):
        time.sleep(delay)
        run_septet("cert", "issue", "billing", "--instance", "b1", "--out", directory / "b1", "--config", first_config)
    cluster.run_command("instance", "release", "billing", "--instance", "b1")
    cluster.run_command("host", "revoke", "node1")
    join_host(directory / "second" / "septet.toml", directory / "web.token", "node1")
    if not IS_CONTROL:  # The next CRL omits the first certificate.
        time.sleep(start + LIFETIME * 3 / 4 + LIFETIME * 0.8 - time.monotonic())
    result = cluster.run_command("host", "revoke", "node1", "--operator-key", operator_key, check=False)
    if result.returncode not in (0, EXIT_REJECTED):
        raise HarnessError(describe_result(result))
    return result.returncode != 0, f"the operator of web revokes a host that has only ever been in the group web: {describe_result(result)}"


run_script(run_test)
