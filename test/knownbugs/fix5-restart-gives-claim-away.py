"""A running command must keep its instance across a restart of the agent, while another user asks for the same one.

Control: the agent does not restart.
"""
from __future__ import annotations

import os
import shutil
import time

from hosts_lib import format_claim_settings, get_socket_path, start_job, start_ready_agent, stop_agent, wait_for_addresses
from names_lib import IS_CONTROL, Cluster, get_program, list_addresses, require, run_check

# Timing-dependent.
OTHER_USER_ID = 65534
RESTART_COUNT = 3
STANDBY_SCRIPT = 'until "$0" run --socket "$1" job --instance primary --address 10.0.0.2:80 -- sleep 3600; do :; done'


def check_claim(cluster: Cluster) -> tuple[bool, str]:
    cluster.start_dev()
    host = cluster.join_host("h1")
    host.write_config(format_claim_settings(host) + f"[[claim]]\nuser = '{OTHER_USER_ID}'\nservices = ['job']\n")
    start_ready_agent(host)
    holder = start_job(host, "holder", "job", "--instance", "primary", "--address", "10.0.0.1:80")
    wait_for_addresses("job.svc", ["10.0.0.1"])

    standby_directory = cluster.directory / "standby"
    standby_directory.mkdir()
    os.chown(standby_directory, OTHER_USER_ID, OTHER_USER_ID)
    for directory in (cluster.directory, host.config_path.parent):
        directory.chmod(0o755)
    program = shutil.copy(get_program("septet"), standby_directory)
    cluster.start_process("standby", ["sh", "-c", STANDBY_SCRIPT, program, get_socket_path(host)], user=OTHER_USER_ID, group=OTHER_USER_ID,
                          cwd=standby_directory, env={"PATH": os.environ["PATH"], "TMPDIR": str(standby_directory)})
    time.sleep(3)
    require("holds instance job/primary" in cluster.read_log("standby"), f"the standby was not refused: {cluster.read_log('standby')[-300:]}")

    for restart_count in range(1, RESTART_COUNT + 1):
        if not IS_CONTROL:
            stop_agent(host)
            start_ready_agent(host)
        time.sleep(8)
        require(holder.poll() is None, "the first command has ended")
        if (addresses := list_addresses("job.svc")) == ["10.0.0.2"]:
            return True, f"after restart {restart_count} both commands run, and the name has the second one's address"
        require(addresses == ["10.0.0.1"], f"the name has the addresses {addresses}")
    return False, "the first command has kept its name"


run_check(check_claim)
