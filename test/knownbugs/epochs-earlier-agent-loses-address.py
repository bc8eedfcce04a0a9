"""An agent of 17dd522 repeats an address change that was lost in a skipped epoch only at its next endpoint check.

With --control the agent is that of this checkout.
"""
# Timing-dependent.
import signal
import time

from restore_lib import IS_CONTROL, PROGRAM, Cluster, poll_until, run_scenario, wait_until

AGENT_REVISION = "17dd522"


def check_address(cluster: Cluster) -> tuple[bool, str]:
    earlier_program = cluster.build_previous_release(AGENT_REVISION)
    cluster.create_cluster(program=earlier_program)
    cluster.upgrade_replicas()
    host = cluster.join_host("h1", program=earlier_program)
    cluster.run_command("parameters", "set", "--state-version", 3)
    host.write_config({"db": "10.0.0.1:1"})
    host.start_agent(program=PROGRAM if IS_CONTROL else earlier_program)
    wait_until("the first address resolves", lambda: host.resolve_service("db") == ["10.0.0.1"])
    cluster.update_mirror()
    host.write_config({"db": "10.0.0.2:1"})
    host.signal_agent(signal.SIGHUP)
    wait_until("the second address resolves", lambda: host.resolve_service("db") == ["10.0.0.2"])
    epoch = cluster.get_status()["epoch"]
    cluster.run_command("member", "rotate", "r1", "--timeout", "30s")
    wait_until(f"epoch {epoch} ends", lambda: cluster.get_status().get("epoch", 0) > epoch)
    time.sleep(2)  # A replica saves its size mark once a second.
    cluster.restore_replicas()
    cluster.recover_cluster("--accept-loss")
    time.sleep(6)  # The answer that the agent has cached expires.
    if poll_until(lambda: host.resolve_service("db") == ["10.0.0.2"], 60) and "endpoint conflict" not in cluster.read_log("h1"):
        return False, "the agent has repeated the address change after the recovery"
    return True, "the former address resolved until the agent reported a clone"


run_scenario(check_address)
