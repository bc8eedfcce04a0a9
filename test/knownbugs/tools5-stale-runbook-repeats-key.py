"""Step 1 of docs/runbooks/lost-datacenter.md makes a configuration with two [agent] tables invalid, so DNS stays down.

The second table is that of docs/consul.md, docs/run.md or docs/workloads.md. With --control its key is in the first table.
"""
import os
import re
import signal
import subprocess

from operator_lib import IS_CONTROL, Cluster, HarnessError, format_output, log_step, poll_until, run_scenario, wait_until

RUNBOOK_PATH = os.path.join(os.path.dirname(os.path.abspath(__file__)), "..", "..", "docs", "runbooks", "lost-datacenter.md")


def read_runbook_step() -> str:
    with open(RUNBOOK_PATH) as file:
        match = re.search(r"<!-- test: serve-stale -->\n```sh\n(.*?)```", file.read(), re.DOTALL)
    if not match:
        raise HarnessError(f"{RUNBOOK_PATH} has no block serve-stale")
    return match[1]


def check_stale_runbook(cluster: Cluster) -> tuple[bool, str]:
    cluster.create_cluster()
    host = cluster.join_host("h1")
    service = '[[service]]\nname = "web"\ninstance = "w1"\naddress = "10.0.0.1:80"\nfiles.directory = "web"\n'
    setting = f'workload_socket = "{host.get_path("workload.sock")}"\n'
    host.write_settings(service if IS_CONTROL else f"{service}\n[agent]\n{setting}", setting if IS_CONTROL else "")
    host.start_agent()
    wait_until("web resolves", lambda: host.resolve_service("web"))
    cluster.stop_replicas([1, 2, 3], signal.SIGKILL)
    wait_until("lookups are refused", lambda: host.resolve_service("web") is None)

    environment = {**os.environ, "SEPTET_CONFIG": host.get_path("septet.toml"), "AGENT_PID": str(cluster.processes["h1"].pid)}
    subprocess.run(["bash", "-e", "-c", read_runbook_step()], env=environment, check=True)
    addresses = poll_until(lambda: host.resolve_service("web"), 15)
    checked = host.run_command("config", "check", check=False)
    log_step(f"config check exits with {checked.returncode}: {format_output(checked)}")
    cluster.print_log_tail("h1", 3)
    return not addresses, f"15 s after the runbook's step, web resolves to {addresses}, and config check exits with {checked.returncode}: {format_output(checked, 160)}"


run_scenario(check_stale_runbook)
