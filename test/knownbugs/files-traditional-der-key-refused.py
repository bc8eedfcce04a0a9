"""The agent replaces a key.pem that is its own key in DER (docs/cli.md#files).

A reload command converts the key with `openssl pkey -outform DER`, and no further certificate is delivered. Control: it uses `openssl pkcs8`.
"""
import files_lib as lib
from names_lib import Cluster

LIFETIME = 15


def check_renewal(cluster: Cluster) -> tuple[bool, str]:
    host, directory = lib.create_host(cluster, "--cert-lifetime", f"{LIFETIME}s"), cluster.directory / "tls"
    subcommand = "pkcs8 -topk8 -nocrypt" if lib.IS_CONTROL else "pkey"
    command = ["sh", "-c", f"openssl {subcommand} -in current/key.pem -outform DER -out converted && mv converted key.pem"]
    host.write_config(lib.format_service(directory, f"reload_command = {command}"))
    host.start_agent()
    key_path = directory / "key.pem"
    lib.wait_until(lambda: key_path.exists() and not key_path.is_symlink(), 60, "the converted key")
    serial_number = lib.read_serial(directory)
    if lib.poll_until(lambda: lib.read_serial(directory) != serial_number, 2 * LIFETIME):
        return False, "the agent has delivered a new certificate"
    problems = lib.get_status(host).get("problems")
    lib.require("is not overwritten" in str(problems), f"the renewal has failed for another cause: {problems}")
    return True, f"no certificate was delivered for {2 * LIFETIME} s: {problems}"


lib.run_check(check_renewal)
