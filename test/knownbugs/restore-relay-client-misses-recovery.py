"""An agent that reaches only its relay, and has missed a key rotation that a recovery drops, keeps refusing lookups.

With --control no key rotates before the recovery.
"""
import os
import signal
import subprocess
import time

from restore_lib import IS_CONTROL, Cluster, fetch_url, poll_until, run_scenario, wait_until

AGENT_GROUP_ID = 53001
LOOKUP_TIMEOUT = 40


def is_relay_ready() -> bool:
    return fetch_url("http://127.0.0.1:7751/readyz")[0] == 200


def check_lookups(cluster: Cluster) -> tuple[bool, str]:
    cluster.create_cluster("--max-clock-skew", "2s")
    host = cluster.join_host("h1")
    relay = cluster.join_host("relay")
    cluster.append_entries(relay, 1)
    cluster.start_process("relay", "relay", "--listen", "127.0.0.1:7750", "--status-listen", "127.0.0.1:7751", machine="relay")
    wait_until("the relay is ready", is_relay_ready)
    cluster.update_mirror()
    cluster.append_entries(relay, 5)
    host.write_config({}, 'relays = ["127.0.0.1:7750"]')
    os.setegid(AGENT_GROUP_ID)
    host.start_agent()
    os.setegid(0)
    wait_until("the agent resolves filler", lambda: host.resolve_service("filler"))
    time.sleep(6)  # the agent asks the relay for the recoveries of this epoch
    rules = f"table inet test {{ chain output {{ type filter hook output priority 0; meta skgid {AGENT_GROUP_ID} tcp dport 7701-7707 drop; }}; }}\n"
    subprocess.run(["nft", "-f", "-"], input=rules, text=True, check=True)
    host.signal_agent(signal.SIGSTOP)
    if not IS_CONTROL:
        cluster.run_command("member", "rotate", "r1")
        wait_until("r1 has rotated its key", lambda: "rotated signing key" in cluster.read_log("r1"))
    time.sleep(3)  # longer than max_clock_skew

    cluster.restore_replicas()
    wait_until("the relay is unready", lambda: not is_relay_ready())
    cluster.recover_cluster("--accept-loss")
    cluster.append_entries(relay, 5)
    wait_until("the relay is ready again", is_relay_ready)
    host.signal_agent(signal.SIGCONT)
    if poll_until(lambda: host.resolve_service("filler"), LOOKUP_TIMEOUT):
        return False, "the agent resolves through its relay"
    return True, f"the agent refuses lookups for {LOOKUP_TIMEOUT} s although its relay is ready"


run_scenario(check_lookups)
