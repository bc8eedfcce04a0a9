"""Shared harness of the roots-* scripts: the states of the roots, the manual's blocks and TLS contexts from an agent's files."""
import json
import pathlib
import re
import ssl

from names_lib import wait_until


def get_root_statuses(cluster):
    """Return the status of each own root by its ID, or an empty dictionary if the command fails."""
    result = cluster.run_septet("root", "list", "--json", check=False)
    return {root["id"]: root["status"] for root in json.loads(result.stdout)["roots"] if "id" in root} if result.returncode == 0 else {}


def wait_for_root(cluster, root_id, status, timeout=90):
    wait_until(lambda: get_root_statuses(cluster).get(root_id) == status, timeout, f"status {status} of root {root_id}")


def read_manual_block(page, name):
    """Return the code block that follows the marker of name in docs/page."""
    return re.search(rf"<!-- test: {name} -->\n```\w*\n(.*?)```", (pathlib.Path("docs") / page).read_text(), re.DOTALL).group(1)


def create_tls_context(directory, is_server):
    """Return a context with the current generation in directory. It requires an unrevoked certificate of the peer."""
    generation = (directory / "current").resolve()
    context = ssl.SSLContext(ssl.PROTOCOL_TLS_SERVER if is_server else ssl.PROTOCOL_TLS_CLIENT)
    context.verify_mode = ssl.CERT_REQUIRED
    context.verify_flags |= ssl.VERIFY_CRL_CHECK_LEAF
    context.load_verify_locations(generation / "bundle.pem")
    context.load_verify_locations(generation / "crl.pem")
    context.load_cert_chain(generation / "cert.pem", generation / "key.pem")
    return context
