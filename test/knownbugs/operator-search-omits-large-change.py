"""`log search` shows neither the name nor the content of a change whose request exceeds 1,500 bytes.

The admins add a CA with a 4,096-bit RSA key. With --control the CA has a P-256 key.
"""
import subprocess

from operator_lib import LOG_ADDRESS, run_logged_command
from restore_lib import IS_CONTROL, Cluster, format_output, run_scenario


def check_search(cluster: Cluster) -> tuple[bool, str]:
    cluster.create_cluster()
    key_flags = ["ec", "-pkeyopt", "ec_paramgen_curve:P-256"] if IS_CONTROL else ["rsa:4096"]
    subprocess.run(["openssl", "req", "-x509", "-newkey", *key_flags, "-nodes", "-keyout", "ca.key", "-subj", "/CN=Legacy CA", "-out", "ca.pem"],
                   cwd=cluster.directory, check=True, capture_output=True)
    cluster.run_command("root", "add", "legacy", "--cert", "ca.pem", "--no-crl")
    cluster.run_command("audit", "--once", "--log", LOG_ADDRESS)
    search = run_logged_command(cluster, "log", "search", "--operation", "SetExtraRoot")
    return "legacy" not in search.stdout, f"log search prints: {format_output(search, 200)}"


run_scenario(check_search)
