"""A server that a reload command has restarted must outlive the command (A4, A5; docs/workloads.md: "restarted by reload_command").

The server logs a line to the standard output that it has inherited every 200 ms. Control: it logs to /dev/null.
"""
import time

import connectors_lib as lib
import hosts_lib


def check(cluster: lib.Cluster) -> tuple[bool, str]:
    cluster.start_dev()
    host = cluster.join_host("h1")
    script_path, pid_path = cluster.directory / "restart.sh", cluster.directory / "server.pid"
    redirection = ">/dev/null 2>&1" if lib.IS_CONTROL else ""
    script_path.write_text(f"[ -f {pid_path} ] && kill $(cat {pid_path})\n"
                           f"sh -c 'while :; do echo request served; sleep 0.2; done' {redirection} &\necho $! > {pid_path}\n")
    host.write_config(lib.format_service("web", "w1", "10.0.0.1:443", f"reload_command = ['sh', '{script_path}']"))
    host.start_agent()
    lib.wait_until_ready(host)
    time.sleep(4)
    is_running = hosts_lib.is_running(int(pid_path.read_text()))
    return not is_running, f"4 s after a successful reload the server {'is running' if is_running else 'has exited'}; ready: {hosts_lib.is_ready(host)}"


lib.run_check(check)
