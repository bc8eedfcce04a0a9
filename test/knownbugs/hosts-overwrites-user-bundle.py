"""The agent must not destroy a bundle.pem or a crl.pem that it did not write (O3).

The directory of a service that moves from another CA has those files. Control: they have other names.
"""
import time

import connectors_lib as lib


def check(cluster: lib.Cluster) -> tuple[bool, str]:
    cluster.start_dev()
    host = cluster.join_host("h1")
    directory = host.config_path.with_name("tls-web-w1")
    directory.mkdir()
    contents = {name: f"the user's only copy of {name}\n" for name in ("bundle.pem", "crl.pem")}
    for name, content in contents.items():
        (directory / (f"legacy-{name}" if lib.IS_CONTROL else name)).write_text(content)
    host.write_config(lib.format_service("web", "w1", "10.0.0.1:443"))
    exit_code = cluster.run_septet("config", "check", config_path=host.config_path, check=False).returncode
    host.start_agent()
    lib.wait_until(lambda: "certificate issued" in cluster.read_log("h1"), 30, "the first certificate")
    time.sleep(4)
    remaining = {path.read_bytes() for path in directory.rglob("*") if path.is_file()}
    lost_names = [name for name, content in contents.items() if content.encode() not in remaining]
    return bool(lost_names), f"config check exited with {exit_code}; user files that are in no file of the directory: {lost_names}"


lib.run_check(check)
