"""A reload moves the instance of api to a directory that is a link to that of the unchanged instance of web, and changes its address.

The agent must keep its previous configuration. With --control the address of web changes too, so that the reload checks both.
"""
import signal
import time
from pathlib import Path

from restore_lib import IS_CONTROL, Cluster, HarnessError, format_output, run_scenario, wait_until


def check_reload(cluster: Cluster) -> tuple[bool, str]:
    cluster.create_cluster()
    host = cluster.join_host("h1")
    host.write_config({"web": "10.0.1.1:80", "api": "10.0.0.1:80"})
    host.start_agent()
    Path(host.get_path("link")).symlink_to("web")
    host.write_config({"web": "10.0.1.2:80" if IS_CONTROL else "10.0.1.1:80", "api": "10.0.0.2:80"})
    config_path = Path(host.get_path("septet.toml"))
    config_path.write_text(config_path.read_text().replace('files.directory = "api"', 'files.directory = "link"'))
    check_output = format_output(host.run_command("config", "check", check=False))
    if "another instance" not in check_output:
        raise HarnessError(f"config check did not report the shared directory: {check_output}")
    host.signal_agent(signal.SIGHUP)
    wait_until("the reload ends", lambda: any(text in cluster.read_log("h1") for text in ("configuration reloaded", "cannot reload")))
    time.sleep(5)
    is_accepted, addresses = "configuration reloaded" in cluster.read_log("h1"), host.resolve_service("api")
    return is_accepted, f"the reload was {'accepted' if is_accepted else 'refused'} and api resolves to {addresses}, expected a refusal and 10.0.0.1"


run_scenario(check_reload)
