"""A service that a reload has removed must not return to DNS when its cut-off host reconnects.

The host is cut off and marked down, and a reload removes eight services meanwhile. The link returns 33 s after the reload.
Control: the link returns 27 s after the reload, during the first attempt of each withdrawal.
"""
# Timing-dependent.
import signal
import subprocess
import time

import names_lib as lib

AGENT_GROUP_ID, OBSERVATION_DURATION, MAX_PRESENCE_DURATION = 54321, 35, 5
REMOVED_ADDRESSES = {f"10.0.1.{number}" for number in range(1, 9)}


def run_nft(commands: str) -> None:
    subprocess.run(["nft", "-f", "-"], input=commands, text=True, check=True)


def check_reconnection(cluster: lib.Cluster) -> tuple[bool, str]:
    cluster.start_dev()
    cluster.register_endpoints([("web", "other", "10.0.0.9:80")])
    host, kept_service = cluster.join_host("h1"), lib.format_service("web", "kept", "10.0.0.1:80")
    host.write_config(kept_service + "".join(lib.format_service("web", f"w{index}", f"{address}:80") for index, address in enumerate(REMOVED_ADDRESSES)))
    host.start_agent(group=AGENT_GROUP_ID)
    lib.wait_until(lambda: len(lib.list_addresses("web.svc") or []) == 10, 30, "ten endpoints")
    run_nft(f"table inet cut {{ chain output {{ type filter hook output priority 0; meta skgid {AGENT_GROUP_ID} meta l4proto tcp reject with tcp reset; }}; }}")
    host.write_config(kept_service)
    host.agent.send_signal(signal.SIGHUP)
    time.sleep(27 if lib.IS_CONTROL else 33)
    lib.require(lib.list_addresses("web.svc") == ["10.0.0.9"], "the cut-off host is not marked down")
    run_nft("delete table inet cut")
    restored_at, presence_times, addresses = time.monotonic(), [], []
    while (elapsed := time.monotonic() - restored_at) < OBSERVATION_DURATION:
        addresses = lib.list_addresses("web.svc") or []
        if REMOVED_ADDRESSES.intersection(addresses):
            presence_times.append(elapsed)
        time.sleep(0.1)
    print(cluster.read_log("h1"))
    lib.require("10.0.0.1" in addresses, "the kept endpoint has not returned")
    if not presence_times:
        return False, "no removed endpoint returned to web.svc"
    summary = f"removed endpoints were back in web.svc from {presence_times[0]:.1f} s to {presence_times[-1]:.1f} s after the link returned"
    return presence_times[-1] - presence_times[0] > MAX_PRESENCE_DURATION, summary


lib.run_check(check_reconnection)
