"""The agent reloads a server after each renewal and each new CRL (docs/workloads.md), and an absent pid file means that it is not running (docs/agent.md).

Two servers start before the agent and wait for their first certificate: a Go program, and a bash script with an EXIT trap. Each then writes its
pid file, initializes for 30 s and installs its handler of HUP. The repeated signal terminates both. Control: they start after the write.
"""
import os
import subprocess
import time

import connectors_lib
import names_lib as lib

GO_SOURCE = """package main

import ("fmt"; "os"; "os/signal"; "syscall"; "time")

func main() {
    for _, err := os.Stat(os.Args[1]); err != nil; _, err = os.Stat(os.Args[1]) {
        time.Sleep(100 * time.Millisecond)
    }
    time.Sleep(3 * time.Second)
    os.WriteFile("go.pid", fmt.Appendln(nil, os.Getpid()), 0o644)
    time.Sleep(30 * time.Second)
    signals := make(chan os.Signal, 1)
    signal.Notify(signals, syscall.SIGHUP)
    for range signals {
        fmt.Println("reloaded")
    }
}
"""
BASH_SCRIPT = """trap 'rm -f bash.pid' EXIT; until [ -e "$0" ]; do sleep 0.1; done; sleep 3; echo $$ >bash.pid; sleep 30; trap 'echo reloaded' HUP; while sleep 0.1; do :; done"""


def check_start(cluster: lib.Cluster) -> tuple[bool, str]:
    (cluster.directory / "server.go").write_text(GO_SOURCE)
    subprocess.run(["go", "build", "-o", cluster.directory / "server", cluster.directory / "server.go"], env=dict(os.environ, GOPROXY="off"), check=True)
    commands = {"go": [cluster.directory / "server"], "bash": ["bash", "-c", BASH_SCRIPT]}
    cluster.start_dev()
    host = cluster.join_host("web")
    directory = host.config_path.parent
    host.write_config("".join(lib.format_service(name, "i1", "10.0.0.1:443", f"reload_signal = 'HUP'\npid_file = '{name}.pid'") for name in commands))

    def list_generations() -> list[str]:
        return [os.readlink(directory / f"tls-{name}-i1/current") for name in commands]

    if lib.IS_CONTROL:
        host.start_agent()
        connectors_lib.wait_until_ready(host)
        time.sleep(3)
    servers = {name: cluster.start_process(name, [*command, f"tls-{name}-i1/cert.pem"], cwd=directory) for name, command in commands.items()}
    if not lib.IS_CONTROL:
        host.start_agent()
    lib.wait_until(lambda: any(directory.glob("*.pid")), 60, "the first pid file")
    generations = list_generations()
    time.sleep(33)
    lib.require(list_generations() == generations, "a delivery has followed the pid files")
    exit_codes = {name: server.poll() for name, server in servers.items()}
    return any(code is not None for code in exit_codes.values()), f"exit codes (-1 is SIGHUP): {exit_codes}; the agent's problems: {connectors_lib.list_problems(host)}"


lib.run_check(check_start)
