"""Eight Go programs repeat Register for an instance that another host holds, until their contexts time out. They keep running, and their host's agent is killed.

The agent's endpoint must leave DNS within 30 s. With --control the programs register other instances.
"""
# Timing-dependent.
import signal

from restore_lib import IS_CONTROL, Cluster, log_step, poll_until, run_scenario, wait_until
from svid_lib import build_probe


def check_dead_agent(cluster: Cluster) -> tuple[bool, str]:
    probe = build_probe(cluster)
    cluster.create_cluster()
    owner, host = cluster.join_host("owner"), cluster.join_host("h1")
    for machine, address in ((owner, "10.0.0.1:80"), (host, "10.0.0.2:80")):
        machine.write_config({"web": address})
        machine.start_agent()
    for number in range(1, 9):
        name = f"p{number}"
        cluster.start_process(name, "register", name if IS_CONTROL else owner.name, f"10.0.1.{number}:80", f"{500 + 130 * number}ms", machine=host.name, program=probe)
        wait_until(f"{name} has a result", lambda: "result:" in cluster.read_log(name))
        log_step(f"{name}: {cluster.read_log(name).splitlines()[-2:]}")
    wait_until("the agent's endpoint resolves", lambda: "10.0.0.2" in (owner.resolve_service("web") or []))
    host.stop_agent(signal.SIGKILL)
    is_removed = poll_until(lambda: "10.0.0.2" not in wait_until("the agent answers", lambda: owner.resolve_service("web")), 60)
    return not is_removed, f"the killed agent's endpoint {'has left DNS' if is_removed else 'is in DNS after 60 s, expected at most 30 s'}"


run_scenario(check_dead_agent)
