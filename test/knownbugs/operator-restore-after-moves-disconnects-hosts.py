"""After a restore from a mirror that precedes the moves of all members, a running agent discards their addresses and never reconnects.

With --control the mirror is updated after the moves.
"""
# Timing-dependent.
import time

from operator_lib import move_members, restore_mirror, set_member_address
from restore_lib import ALL_REPLICAS, IS_CONTROL, Cluster, poll_until, run_scenario, wait_until


def check_agent_reconnects(cluster: Cluster) -> tuple[bool, str]:
    cluster.create_cluster()
    host = cluster.join_host("h1")
    host.write_config({"web": "10.0.0.1:1"})
    host.start_agent()
    cluster.update_mirror()
    ports = {number: 7900 + number for number in ALL_REPLICAS}
    move_members(cluster, ports)
    time.sleep(6)  # Name data from before the last move expires.
    wait_until("the agent has followed the moves", lambda: host.resolve_service("web"))
    if IS_CONTROL:
        cluster.update_mirror()
    restore_mirror(cluster)
    cluster.run_command("recover", "--accept-loss", "--timeout", "30s")
    time.sleep(15)  # The admins sign the requests of step 4 in docs/auditing.md.
    for number, port in ports.items():
        set_member_address(cluster, number, port)
    cluster.wait_until_serving()
    if poll_until(lambda: host.resolve_service("web"), 30):
        return False, "the agent resolves names after the recovery"
    host.stop_agent()
    host.start_agent(wait=False)
    addresses = poll_until(lambda: host.resolve_service("web"), 10)
    return True, f"7 members serve, and the agent refuses lookups for 30 s; after a restart it resolves {addresses}: {host.get_readiness()[1].decode()[:300]}"


run_scenario(check_agent_reconnects)
