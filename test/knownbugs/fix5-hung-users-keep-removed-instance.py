"""A restart must release an instance that the configuration no longer has, also if the lookup of a [[claim]] user hangs.

In the agent's own mount namespace, /etc/passwd is a FIFO. Control: it is a copy of the file.
"""
from __future__ import annotations

import os
import shutil

from hosts_lib import get_socket_path, poll_addresses, start_ready_agent, stop_agent, wait_for_addresses
from names_lib import IS_CONTROL, Cluster, format_service, get_program, require, run_check

TIMEOUT_SECONDS = 30
AGENT_SCRIPT = 'mount --bind "$1" /etc/passwd && exec "$0" agent --config "$2"'


def check_removal(cluster: Cluster) -> tuple[bool, str]:
    cluster.start_dev()
    host = cluster.join_host("h1")
    claims = f"api_socket = '{get_socket_path(host)}'\n[[claim]]\nuser = 'nobody'\nservices = ['*']\n"
    host.write_config(claims + format_service("removed", "i", "10.0.0.1:80"))
    start_ready_agent(host)
    wait_for_addresses("removed.svc", ["10.0.0.1"])
    stop_agent(host)

    database_path = cluster.directory / "passwd"
    if IS_CONTROL:
        shutil.copy("/etc/passwd", database_path)
    else:
        os.mkfifo(database_path)
    host.write_config(claims)
    agent = cluster.start_process("h1", ["unshare", "--mount", "sh", "-c", AGENT_SCRIPT, get_program("septet"), database_path, host.config_path])
    addresses = poll_addresses("removed.svc", TIMEOUT_SECONDS)[-1][1]
    require(agent.poll() is None and addresses is not None, f"the agent has ended, or the lookup was refused: {cluster.read_log('h1')}")
    return bool(addresses), f"after {TIMEOUT_SECONDS} s the removed instance has the addresses {addresses}"


run_check(check_removal)
