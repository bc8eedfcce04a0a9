"""A reload command must run for at most 30 s (A5).

The command is a shell script whose child hangs. Control: the shell executes the child in its own process.
"""
import connectors_lib as lib
import hosts_lib


def check(cluster: lib.Cluster) -> tuple[bool, str]:
    cluster.start_dev()
    host = cluster.join_host("h1")
    script_path, pids_path = cluster.directory / "reload.sh", cluster.directory / "pids"
    script_path.write_text(f"{'exec' if lib.IS_CONTROL else ''} sh -c 'echo $$ >> {pids_path}; exec sleep 300'\necho reloaded\n")
    host.write_config(lib.format_service("web", "w1", "10.0.0.1:443", f"reload_command = ['sh', '{script_path}']"))
    host.start_agent()
    lib.wait_until(lambda: pids_path.exists() and len(pids_path.read_text().split()) > 1, 60, "the second run of the reload command")
    first_pid = int(pids_path.read_text().split()[0])
    has_exited = hosts_lib.poll_until(lambda: not hosts_lib.is_running(first_pid), 5)
    return not has_exited, f"after the timeout of 30 s, the child of the first run {'has exited' if has_exited else 'still runs beside that of the retry'}"


lib.run_check(check)
