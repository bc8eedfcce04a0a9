"""The agent must not delete a user's files in a directory named `current` (docs/cli.md, O3).

A user has published the files of `cert issue` by copying them to `current`, beside a private key of their own. The agent then takes over
the directory and renews. Control: the copy is of an earlier certificate.
"""
import shutil
import time

import files_lib as lib
from names_lib import Cluster


def check(cluster: Cluster) -> tuple[bool, str]:
    host = lib.create_host(cluster, "--cert-lifetime", "15s")
    directory = cluster.directory / "tls"
    for path in (cluster.directory / "earlier", directory):
        cluster.run_septet("cert", "issue", "web", "--instance", "w1", "--out", path, config_path=host.config_path)
    (directory / "current").mkdir()
    for name in ("cert.pem", "key.pem", "bundle.pem", "receipt.tlog-proof"):
        shutil.copy((cluster.directory / "earlier" if lib.IS_CONTROL else directory) / name, directory / "current")
    (directory / "current" / "public-site.key").write_bytes(lib.generate_root("user")[1])
    lib.start_ready_agent(host, lib.format_service(directory))
    time.sleep(25)
    lib.require(lib.get_status(host).get("ready"), "the agent is not ready")
    paths = [str(path.relative_to(directory)) for path in directory.rglob("public-site.key")]
    return not paths, f"after two renewals the user's current/public-site.key is at {paths}"


lib.run_check(check)
