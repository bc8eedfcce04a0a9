"""A Go client releases an endpoint that a quota had refused, and that its program has then committed with Submit.

Control: the program calls Register again instead of Submit.
"""
import os
import signal
import subprocess
import time

import names_lib as lib


def check_resubmission(cluster: lib.Cluster) -> tuple[bool, str]:
    executable = cluster.build_go_program("fix5_resubmit.go.txt")
    cluster.start_dev()
    host = cluster.join_host("h1")
    cluster.run_septet("group", "set", "test", "--service", "*", "--network", "10.0.0.0/8", "--max-instances", 2)
    program = subprocess.Popen([executable, host.config_path, "register" if lib.IS_CONTROL else "submit"],
                               stdin=subprocess.PIPE, stdout=subprocess.PIPE, text=True, start_new_session=True)
    cluster.processes.append(program)
    assert program.stdout is not None
    lib.require(program.stdout.readline() == "connected\n", "the program has failed")
    # Before state version 5, the outcome of a refused request is unknown only if a replica that may hold it is silent.
    for member in os.environ.get("PAUSED_MEMBERS", "").split():
        os.kill(int((cluster.directory / "dev" / member / "pid").read_text()), signal.SIGSTOP)
    lib.require(program.stdout.readline() == "committed\n", "the program has failed")
    lib.wait_until(lambda: lib.list_addresses("web.svc") == ["10.0.0.1"], 20, "the committed endpoint")
    # Any change by somebody else makes the client read its registrations.
    cluster.run_septet("name", "deregister", "other", "--instance", "o1", config_path=host.config_path)
    elapsed = lib.measure_removal("web.svc", "10.0.0.1", time.monotonic(), 20)
    lib.require(program.poll() is None, "the program has exited")
    if elapsed is None:
        return False, "the endpoint stays"
    return True, f"the running client has removed its committed endpoint, {elapsed:.1f} s after a command has changed another instance"


lib.run_check(check_resubmission)
