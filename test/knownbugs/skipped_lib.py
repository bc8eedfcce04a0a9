"""Shared code of the skipped-*.py scripts, on top of restore_lib."""
import os
import shutil
import subprocess

from restore_lib import Cluster, Host, read_file


def build_probe(cluster: Cluster) -> str:
    """Builds skipped_probe.go.txt against the module in the working directory, and returns the program's path."""
    shutil.copy(os.path.join(os.path.dirname(__file__), "skipped_probe.go.txt"), cluster.get_path("probe.go"))
    subprocess.run(["go", "build", "-o", cluster.get_path("probe"), cluster.get_path("probe.go")], check=True)
    return cluster.get_path("probe")


def configure_workload(host: Host, addresses: dict[str, str | None]) -> None:
    """Calls write_config with addresses, and gives each instance to the user 0 through the Workload API."""
    host.write_config(addresses)
    config_path, socket_path = host.get_path("septet.toml"), host.get_path("workload.sock")
    config = read_file(config_path).decode().replace("[agent]\n", f'[agent]\nworkload_socket = "{socket_path}"\n')
    with open(config_path, "w") as file:
        file.write(config.replace("files.directory", 'workload.user = "0"\nfiles.directory'))
