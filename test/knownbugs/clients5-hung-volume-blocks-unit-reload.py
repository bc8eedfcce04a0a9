"""One instance's hung volume must not keep the ExecReload commands of the agent's systemd unit from applying another's change.

Control: SIGHUP alone, with the same hung volume. That is a FUSE mount without a server.
"""
import os
import pathlib
import re

import files_lib
import hosts_lib as lib
import names_lib

TIMEOUT_SECONDS = 40


def check(cluster: names_lib.Cluster) -> tuple[bool, str]:
    cluster.start_dev()
    host = cluster.join_host("h1")
    volume = host.config_path.with_name("volume")
    volume.mkdir()
    archive = "[[service]]\nname = 'archive'\ninstance = 'a1'\nfiles = {directory = 'volume/tls'}\n"
    host.write_config(archive + lib.format_service("web", "w1", "10.0.0.1:80"))
    lib.start_ready_agent(host)
    descriptor = lib.mount_hung_volume(volume)
    host.write_config(archive + lib.format_service("web", "w1", "10.0.0.2:80"))
    unit = next(pathlib.Path("deploy").rglob("septet-agent.service")).read_text()
    commands = re.findall(r"^ExecReload=(.*)$", unit, re.MULTILINE)
    script = " && ".join(commands[-1:] if lib.IS_CONTROL else commands).replace("/usr/bin/septet", lib.get_program("septet"))
    process = cluster.start_process("reload", ["sh", "-c", script.replace("/etc/septet/septet.toml", str(host.config_path))], env=dict(os.environ, MAINPID=str(host.agent.pid)))
    is_reloaded = files_lib.poll_until(lambda: lib.list_addresses("web.svc") == ["10.0.0.2"], TIMEOUT_SECONDS)
    summary = f"web/w1 moves within {TIMEOUT_SECONDS} s: {is_reloaded}; exit code of the commands: {process.poll()}; their output: {cluster.read_log('reload')[:80]!r}"
    os.close(descriptor)
    return not is_reloaded, summary


lib.run_check(check)
