"""`septet doctor` reports "no file is writable by all" although a file of `agent.service_directory` is.

With --control the main configuration has that mode instead.
"""
import json
from pathlib import Path

from restore_lib import IS_CONTROL, Cluster, run_scenario


def check_file_modes(cluster: Cluster) -> tuple[bool, str]:
    cluster.create_cluster()
    host = cluster.join_host("web-1")
    config_path, service_path = Path(host.get_path("septet.toml")), Path(host.get_path("services.d", "web.toml"))
    config_path.write_text(config_path.read_text().replace("[agent]\n", '[agent]\nservice_directory = "services.d"\n'))
    service_path.parent.mkdir(0o755)
    service_path.write_text('[[service]]\nname = "web"\ninstance = "w1"\nfiles.directory = "../tls"\n')
    host.run_command("config", "check")
    missed_paths = []
    for path in [config_path] if IS_CONTROL else [service_path, service_path.parent]:
        mode = path.stat().st_mode
        path.chmod(mode | 0o002)
        findings = json.loads(host.run_command("doctor", "--json", check=False).stdout)["findings"]
        path.chmod(mode)
        if not any(finding["check"] == "file modes" and finding["severity"] == "failure" for finding in findings):
            missed_paths.append(path.name)
    return bool(missed_paths), f"world-writable paths that doctor accepts: {missed_paths}"


run_scenario(check_file_modes)
