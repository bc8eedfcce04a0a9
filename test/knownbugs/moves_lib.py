"""Shared code of the moves-*.py scripts, which use the cluster of restore_lib."""
import json
import re
import time
from pathlib import Path

from restore_lib import Cluster


def replace_setting(path: str, key: str, value: object) -> None:
    text, match_count = re.subn(rf"(?m)^{key} = (\[[^]]*\]|.*)", f"{key} = {json.dumps(value)}", Path(path).read_text())
    assert match_count == 1, f"{path} has {match_count} values of {key}, expected 1"
    Path(path).write_text(text)


def set_member_address(cluster: Cluster, number: int, port: int) -> None:
    cluster.run_command("member", "set-address", f"r{number}", f"127.0.0.1:{port}", "--timeout", "30s")


def move_members(cluster: Cluster, ports: dict[int, int]) -> None:
    """Follows "Move" in docs/runbooks/change-members.md for each replica number in ports. The admins' configurations list all addresses."""
    addresses = [f"127.0.0.1:{port}" for port in sorted({*range(7701, 7708), *ports.values()})]
    for machine in ("admin", "monitor"):
        replace_setting(cluster.get_path(machine, "septet.toml"), "replicas", addresses)
    for number, port in ports.items():
        cluster.run_command("replica", "safe-to-stop", f"r{number}", "--timeout", "60s")
        cluster.stop_replicas([number])
        replace_setting(cluster.get_path(f"r{number}", "replica.toml"), "listen", f"127.0.0.1:{port}")
        set_member_address(cluster, number, port)
        cluster.start_replicas([number])
        cluster.wait_until_serving()


def restore_mirror(cluster: Cluster) -> None:
    time.sleep(2)  # A replica saves its head and its size mark once a second.
    cluster.restore_replicas()
    time.sleep(2)  # The members exchange their links and learner marks.
