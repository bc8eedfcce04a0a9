"""An upgraded agent without its state file removes roots and CRLs from the files that release 17dd522 wrote.

The agent is upgraded during a root rotation, with an extra root, while four replicas run after a restart. Its state file
is absent. Control: the state file is present.
"""
import os
import pathlib
import shutil
import subprocess
import time

import connectors_lib as lib
from files_lib import add_extra_root, read_certificates

PREVIOUS_RELEASE = "17dd522"


def build_previous_release(directory: pathlib.Path) -> str:
    """Returns the directory of the previous release's programs: $OLD_BIN, or else a build from the checkout's history."""
    if os.environ.get("OLD_BIN"):
        return os.environ["OLD_BIN"]
    directory.mkdir()
    archive = subprocess.run(["git", "archive", PREVIOUS_RELEASE], check=True, stdout=subprocess.PIPE).stdout
    subprocess.run(["tar", "-x", "-C", directory], input=archive, check=True)
    subprocess.run(["go", "build", "-trimpath", "-buildvcs=false", "-o", "previous/", "./cmd/septet"], cwd=directory, check=True)
    return str(directory / "previous")


def check_roots(cluster: lib.Cluster) -> tuple[bool, str]:
    current_programs = os.environ["BIN"]
    os.environ["BIN"] = build_previous_release(cluster.directory / "source")
    cluster.start_dev()
    add_extra_root(cluster, "legacy", "Legacy CA")
    cluster.run_septet("root", "rotate")
    host = cluster.join_host("h1")
    host.write_config(lib.format_service("web", "w1", "10.0.0.1:443"))
    host.start_agent()
    lib.wait_until_ready(host)
    directory = host.config_path.with_name("tls-web-w1")

    def count_entries() -> tuple[int, int]:
        return len(read_certificates(directory / "bundle.pem")), (directory / "crl.pem").read_text().count("BEGIN")

    lib.wait_until(lambda: count_entries() == (3, 2), 30, "three roots and two CRLs in the files")
    lib.stop_agent(host)
    for number in range(1, 8):
        cluster.stop_replica(f"r{number}")
    if not lib.IS_CONTROL:
        shutil.rmtree(host.config_path.with_name("state"))
    os.environ["BIN"] = current_programs
    for number in range(1, 5):
        cluster.start_replica(f"r{number}")
    host.start_agent()
    time.sleep(15)
    return count_entries() != (3, 2), f"15 s after the upgrade, the numbers of roots and CRLs in the files are {count_entries()}, expected (3, 2)"


lib.run_check(check_roots)
