"""Idle replicas grant one dial a second if distance alone makes a request slow, so a failure of the relays holds requests for minutes.

400 hosts renew two certificates each, while all three relays and two replicas are paused.
Trigger: the sites are 400 ms apart. With --control they are 70 ms apart.
"""
# Timing-dependent.
import re

from names_lib import IS_CONTROL, Cluster, get_program, require, run_check

MAX_DURATION = 25


def check(cluster: Cluster) -> tuple[bool, str]:
    fleet = cluster.start_process("fleet", [
        get_program("septet-fleet"), "large", "--dir", cluster.directory / "fleet", "--hosts", "400", "--instances", "800", "--resolvers", "0", "--crl-hosts", "0",
        "--relays", "3", "--faulty-relays", "3", "--round-trip", "70ms" if IS_CONTROL else "400ms", "faulty-burst"])
    fleet.wait(240)
    match = re.search(r"^faulty-burst: 800 in ([0-9.]+) s.*replica ([0-9.]+) cores", cluster.read_log("fleet"), re.MULTILINE)
    require(match, f"the burst has no result: {cluster.read_log('fleet')}")
    assert match
    has_bug = float(match[1]) > MAX_DURATION
    return has_bug, f"{'BUG' if has_bug else 'HOLDS'}: 800 renewals take {match[1]} s, in which the busiest replica uses {match[2]} cores"


run_check(check)
