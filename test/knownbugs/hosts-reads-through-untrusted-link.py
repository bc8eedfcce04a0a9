"""The agent must read no credential through a link that another user can replace (A10).

The parent of the directory belongs to a workload's user, who replaces the directory with a link to another
credential that only root can read. The restarted agent must not serve that key through the Workload API.
Control: the user only removes the directory.
"""
import os
import shutil

from cryptography.hazmat.primitives import serialization

import connectors_lib as lib
import hosts_lib

USER_ID = 65534


def check(cluster: lib.Cluster) -> tuple[bool, str]:
    cluster.start_dev()
    host = cluster.join_host("h1")
    home, private_directory = cluster.directory / "home", cluster.directory / "private"
    home.mkdir()
    os.chown(home, USER_ID, USER_ID)
    private_directory.mkdir(0o700)
    cluster.run_septet("cert", "issue", "web", "--instance", "w1", "--out", private_directory / "w1", config_path=host.config_path)
    host.write_config("workload_socket = 'workload.sock'\n"
                      + hosts_lib.format_instance("web", "w1", "10.0.0.1:443", home / "tls", "[service.workload]\nuser = '0'"))
    host.start_agent()
    lib.wait_until_ready(host)
    lib.stop_agent(host)
    shutil.rmtree(home / "tls")
    if not lib.IS_CONTROL:
        (home / "tls").symlink_to(private_directory / "w1")
        os.lchown(home / "tls", USER_ID, USER_ID)
    host.start_agent()
    socket_path = host.config_path.with_name("workload.sock")
    response = lib.wait_until(lambda: lib.fetch_svids(socket_path)[0], 30, "an SVID")
    linked = lib.read_certificate(private_directory / "w1/cert.pem").public_bytes(serialization.Encoding.DER)
    print(lib.get_status(host))
    return linked in response, f"the Workload API serves {'the credential behind the untrusted link' if linked in response else 'a new credential'}"


lib.run_check(check)
