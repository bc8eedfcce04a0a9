"""reload_command follows a write of the files, and only the signal is repeated (docs/agent.md).

A server is stopped and has left a pid file. After a successful delivery, an unrelated process gets that ID. The agent becomes unready and runs
reload_command repeatedly, although no file has changed. Control: the process gets another ID.
"""
import os
import pathlib
import time

import connectors_lib
import names_lib as lib

STALE_PID = 20000


def check_polling(cluster: lib.Cluster) -> tuple[bool, str]:
    lib.require(os.getppid() == 1, "the script needs its own PID namespace")
    cluster.start_dev()
    host = cluster.join_host("web")
    directory = host.config_path.parent
    host.write_config(lib.format_service("web", "w1", "10.0.0.1:443", "reload_signal = 'HUP'\npid_file = 'server.pid'\nreload_command = ['sh', '-c', 'readlink current >>../reloads']"))
    (directory / "server.pid").write_text(f"{STALE_PID}\n")
    os.utime(directory / "server.pid", (time.time() - 3600,) * 2)
    host.start_agent()
    connectors_lib.wait_until_ready(host)
    time.sleep(3)
    if not lib.IS_CONTROL:
        pathlib.Path("/proc/sys/kernel/ns_last_pid").write_text(str(STALE_PID - 1))
    process = cluster.start_process("unrelated", ["sleep", "60"])
    lib.require(lib.IS_CONTROL or process.pid == STALE_PID, f"the process has ID {process.pid}, expected {STALE_PID}")
    time.sleep(15)
    generations = (directory / "reloads").read_text().split()
    repetition_count = len(generations) - len(set(generations))
    return repetition_count > 0, f"runs of reload_command without a write: {repetition_count}; the agent's problems: {connectors_lib.list_problems(host)}"


lib.run_check(check_polling)
