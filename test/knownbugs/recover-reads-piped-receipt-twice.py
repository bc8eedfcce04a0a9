"""`septet recover` calls a valid receipt from a pipe malformed if it has waited for the members' clocks.

With --control the receipt is a regular file.
"""
# Timing-dependent.
import subprocess
import time

from restore_lib import ALL_REPLICAS, IS_CONTROL, PROGRAM, Cluster, HarnessError, format_output, run_scenario


def recover_with_receipt(cluster: Cluster) -> tuple[bool, str]:
    cluster.create_cluster()
    host = cluster.join_host("web-1")
    cluster.update_mirror()
    host.issue_certificate("w1")
    cluster.stop_replicas()
    for number in ALL_REPLICAS:  # Without a behaviour, `liar` is a correct replica.
        cluster.start_process(f"r{number}", "liar", "--config", f"r{number}/replica.toml", "--clock-offset", "15s", program=PROGRAM + "-fleet")
    cluster.wait_until_serving()
    host.issue_certificate("w2")
    time.sleep(1.5)
    cluster.restore_replicas()
    receipt_argument = "w1/receipt.tlog-proof" if IS_CONTROL else "<(cat w1/receipt.tlog-proof)"
    result = subprocess.run(["bash", "-c", f'"$0" recover --accept-loss --out recovery.pem --receipt {receipt_argument} >/dev/null', PROGRAM],
                            cwd=cluster.directory, env=cluster.build_environment("admin"), capture_output=True, text=True, timeout=120)
    summary = f"recover exits with {result.returncode}: {format_output(result)}"
    if result.returncode != 0 and "/dev/fd/" not in result.stderr:
        raise HarnessError(summary)
    return result.returncode != 0, summary


run_scenario(recover_with_receipt)
