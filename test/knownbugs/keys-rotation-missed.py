"""`septet member rotate` is lost if a scheduled rotation that the member requested earlier commits after it.

r5 is partitioned when its scheduled rotation is due, so its next key stays pending. Its key directory is copied, and the
admins rotate r5 once because of that. The partition then ends, first for r5's outbound connections.
Control: the partition ends first for r5's inbound connections, so r5 sees the requirement before its request commits.
"""
import time

from loop_lib import BASE_GROUP_ID, IS_CONTROL, Cluster, apply_nftables, log_step, poll_until, run_scenario, wait_until


def check_missed_rotation(cluster: Cluster) -> tuple[bool, str]:
    def get_signing_key() -> str:
        return cluster.get_member("r5")["signing_key"]

    def set_partition(*rules: str) -> None:
        """Replaces all filter rules in one transaction."""
        apply_nftables("add table inet loop\ndelete table inet loop\nadd table inet loop\n"
                       "add chain inet loop output { type filter hook output priority 0; }\n"
                       + "".join(f"add rule inet loop output {rule}\n" for rule in rules))

    cluster.start("--key-rotation-interval", "20s")
    inbound_rule = f"meta skgid {BASE_GROUP_ID + 1}-{BASE_GROUP_ID + 7} tcp dport {cluster[5].port} drop"
    outbound_rule = f"meta skgid {cluster[5].group_id} tcp dport {cluster[1].port}-{cluster[7].port} drop"
    time.sleep(12)
    # The other members rotate now, so that only the rotation of r5 is due after 20 s.
    for number in (1, 2, 3, 4, 6, 7):
        cluster.run_checked("member", "rotate", f"r{number}")
    time.sleep(2)
    first_key = get_signing_key()
    set_partition(outbound_rule)
    wait_until("a pending next key on r5", lambda: cluster.issue_certificate().returncode == 0 and len(cluster[5].list_stored_signing_keys()) == 2)
    set_partition(outbound_rule, inbound_rule)
    cluster.run_checked("parameters", "set", "--key-rotation-interval", "7d")
    leaked_keys = cluster[5].list_stored_signing_keys()
    log_step("copied the key directory of r5")
    cluster.run_checked("member", "rotate", "r5")
    if IS_CONTROL:
        set_partition(outbound_rule)
        time.sleep(5)
    else:
        set_partition(inbound_rule)
        wait_until("a rotation of r5", lambda: get_signing_key() != first_key)
    set_partition()
    wait_until("a rotation of r5", lambda: get_signing_key() != first_key)
    cluster.wait_for_margin(2)
    is_replaced = poll_until(lambda: get_signing_key() not in leaked_keys, 20, 1)
    cluster.print_status()
    if is_replaced:
        return False, "after `member rotate`, r5 has a signing key that the earlier copy of its key directory lacks"
    return True, (f"20 s after it became healthy, r5 signs with {get_signing_key()[:16]}, whose private key is in a copy made before the only "
                  f"`member rotate r5`; the margin is {cluster.get_status()['margin']}")


run_scenario(check_missed_rotation)
