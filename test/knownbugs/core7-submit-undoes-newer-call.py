"""Submitting an old request again must not undo a newer call.

A Go client repeats its old Deregister with Submit while there is no quorum, after a later Register has succeeded.
Control: the Submit follows the outage.
"""
import time

from core7_lib import NEW_ADDRESS, pause_quorum, start_client_with_old_request
from history_lib import look_up_addresses
from loop_lib import IS_CONTROL, Cluster, poll_until, run_scenario


def check(cluster: Cluster) -> tuple[bool, str]:
    client = start_client_with_old_request(cluster)
    with pause_quorum(cluster):
        time.sleep(3)  # Until they notice the outage, the replicas answer with the original entry.
        if not IS_CONTROL:
            client.make_call("submit", "unknown")
    if IS_CONTROL:
        client.make_call("submit", "ok")
    poll_until(lambda: "a" not in look_up_addresses(cluster, "web"), 15)
    is_registered = poll_until(lambda: look_up_addresses(cluster, "web").get("a") == NEW_ADDRESS, 10)
    return not is_registered, f"the last confirmed call has registered {NEW_ADDRESS}, and the endpoint is {look_up_addresses(cluster, 'web').get('a')}"


run_scenario(check)
