"""After a restore from before the moves of all members, `member set-address` gets no quorum if the former addresses are silent.

With --control the former addresses refuse connections.
"""
import socket
import time
from contextlib import ExitStack

from moves_lib import move_members, restore_mirror
from restore_lib import ALL_REPLICAS, IS_CONTROL, Cluster, format_output, run_scenario, wait_until


def check_repeated_move(cluster: Cluster) -> tuple[bool, str]:
    cluster.create_cluster()
    cluster.update_mirror()
    move_members(cluster, {number: 7900 + number for number in ALL_REPLICAS})
    restore_mirror(cluster)
    cluster.run_command("recover", "--accept-loss", "--timeout", "30s")
    cluster.wait_until_serving()
    with ExitStack() as listeners:
        for number in () if IS_CONTROL else ALL_REPLICAS:
            listeners.enter_context(socket.create_server(("127.0.0.1", 7700 + number), backlog=0))
            listeners.enter_context(socket.create_connection(("127.0.0.1", 7700 + number)))  # The full backlog drops each later SYN.
        wait_until("the admin reaches 7 serving members", lambda: cluster.run_json("status")["serving"] == 7)
        start_time = time.monotonic()
        result = cluster.run_command("member", "set-address", "r1", "127.0.0.1:7901", check=False)
        duration = time.monotonic() - start_time
    return result.returncode != 0, f"7 members serve, and set-address exits with {result.returncode} after {duration:.1f} s: {format_output(result)}"


run_scenario(check_repeated_move)
