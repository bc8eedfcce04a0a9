"""The agent reloads a server after each renewal and each new CRL (docs/workloads.md), and an absent pid file means that it is not running (docs/agent.md).

Two servers start after the agent has written their files, and no delivery follows. Each writes its pid file 5 s before it installs its handler of HUP:
a Go program, and a bash script with an EXIT trap. The agent's repeated signal terminates both. Control: they write the pid file after that.
"""
# Timing-dependent.
import os
import subprocess
import time

import connectors_lib
import names_lib as lib

GO_SOURCE = """package main

import ("fmt"; "os"; "os/signal"; "syscall"; "time")

func main() {
    os.WriteFile(os.Args[1], fmt.Appendln(nil, os.Getpid()), 0o644)
    time.Sleep(5 * time.Second)
    signals := make(chan os.Signal, 1)
    signal.Notify(signals, syscall.SIGHUP)
    os.WriteFile("go.pid", fmt.Appendln(nil, os.Getpid()), 0o644)
    for range signals {
        fmt.Println("reloaded")
    }
}
"""
BASH_SCRIPT = """trap 'rm -f bash.pid' EXIT; echo $$ >"$0"; sleep 5; trap 'echo reloaded' HUP; echo $$ >bash.pid; while sleep 0.1; do :; done"""


def check_start(cluster: lib.Cluster) -> tuple[bool, str]:
    (cluster.directory / "server.go").write_text(GO_SOURCE)
    subprocess.run(["go", "build", "-o", cluster.directory / "server", cluster.directory / "server.go"], env=dict(os.environ, GOPROXY="off"), check=True)
    commands = {"go": [cluster.directory / "server"], "bash": ["bash", "-c", BASH_SCRIPT]}
    cluster.start_dev()
    host = cluster.join_host("web")
    host.write_config("".join(lib.format_service(name, "i1", "10.0.0.1:443", f"reload_signal = 'HUP'\npid_file = '{name}.pid'") for name in commands))
    host.start_agent()
    connectors_lib.wait_until_ready(host)
    time.sleep(5)

    def list_generations() -> list[str]:
        return [os.readlink(host.config_path.with_name(f"tls-{name}-i1") / "current") for name in commands]

    generations = list_generations()
    servers = {name: cluster.start_process(name, [*command, os.devnull if lib.IS_CONTROL else f"{name}.pid"], cwd=host.config_path.parent) for name, command in commands.items()}
    time.sleep(15)
    lib.require(list_generations() == generations, "a delivery has occurred while the servers started")
    exit_codes = {name: server.poll() for name, server in servers.items()}
    return any(code is not None for code in exit_codes.values()), f"exit codes (-1 is SIGHUP): {exit_codes}; the agent's problems: {connectors_lib.list_problems(host)}"


lib.run_check(check_start)
