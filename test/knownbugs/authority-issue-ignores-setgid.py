"""The files of `cert issue` must get the group of a set-group-ID directory. In the control that is the command's own group."""
import os
from pathlib import Path

from authz_lib import IS_CONTROL, Cluster, run_script


def run_test(directory: Path) -> tuple[bool, str]:
    cluster, output_directory = Cluster(directory / "cluster"), directory / "tls"
    group_id = os.getegid() if IS_CONTROL else 61001
    output_directory.mkdir()
    os.chown(output_directory, -1, group_id)
    output_directory.chmod(0o2750)
    cluster.run_command("cert", "issue", "web", "--instance", "w1", "--out", output_directory)
    key_group_id = (output_directory / "key.pem").stat().st_gid
    return key_group_id != group_id, f"key.pem has group {key_group_id} in a set-group-ID directory of group {group_id}"


run_script(run_test)
