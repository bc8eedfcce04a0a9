"""Eight Go programs repeat Register for instances that another host holds, until that host releases them. Then they are killed. Their host runs an agent.

Their endpoints must leave DNS within 30 s. With --control the instances are released before the programs start.
"""
# Timing-dependent.
import signal

from restore_lib import IS_CONTROL, Cluster, log_step, poll_until, run_scenario, wait_until
from svid_lib import build_probe

ADDRESSES = {f"p{number}": f"10.0.1.{number}:80" for number in range(1, 9)}


def check_dead_endpoints(cluster: Cluster) -> tuple[bool, str]:
    probe = build_probe(cluster)
    cluster.create_cluster()
    source, target = cluster.join_host("source"), cluster.join_host("target")
    target.write_config({"web": "10.0.0.1:80"})
    target.start_agent()
    for instance, address in ADDRESSES.items():
        source.run_command("name", "register", "web", "--instance", instance, "--address", "10.0.2.1:80")
        if IS_CONTROL:
            cluster.run_command("instance", "release", "web", "--instance", instance)
        cluster.start_process(instance, "register", instance, address, "2m", machine=target.name, program=probe)
        if not IS_CONTROL:
            wait_until(f"{instance} gets a Conflict", lambda: "conflict" in cluster.read_log(instance))
            cluster.run_command("instance", "release", "web", "--instance", instance)
        wait_until(f"{instance} has registered", lambda: "result: <nil>" in cluster.read_log(instance))
        log_step(f"{instance}: {cluster.read_log(instance).splitlines()[-3:]}")
    wait_until("all endpoints resolve", lambda: len(target.resolve_service("web") or []) == len(ADDRESSES) + 1)
    cluster.stop_processes(ADDRESSES, signal.SIGKILL)
    poll_until(lambda: target.resolve_service("web") == ["10.0.0.1"], 60)
    addresses = wait_until("the agent answers", lambda: target.resolve_service("web"))
    return addresses != ["10.0.0.1"], f"up to 60 s after the programs were killed, web has {addresses}, expected ['10.0.0.1']"


run_scenario(check_dead_endpoints)
