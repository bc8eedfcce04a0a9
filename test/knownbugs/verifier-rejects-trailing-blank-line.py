"""tools/verifier rejects a receipt with a trailing blank line or spaces, which `septet cert verify` accepts.

With --control the receipt is unchanged.
"""
import subprocess
import sys
from pathlib import Path

from restore_lib import IS_CONTROL, Cluster, format_output, run_scenario


def verify_saved_receipt(cluster: Cluster) -> tuple[bool, str]:
    cluster.create_cluster()
    cluster.join_host("web-1").issue_certificate("w1")
    cluster.update_mirror()
    receipt_path = Path(cluster.get_path("w1", "receipt.tlog-proof"))
    receipt, failures = receipt_path.read_bytes(), []
    for variant in [receipt] if IS_CONTROL else [receipt + b"\n", receipt.replace(b"\n", b" \n")]:
        receipt_path.write_bytes(variant)
        cluster.run_command("cert", "verify", "w1")
        result = subprocess.run([sys.executable, "tools/verifier/verify_receipt.py", "--genesis-hash", cluster.genesis_hash,
                                 "--chain", cluster.get_path("mirror", "chain"), receipt_path], capture_output=True, text=True)
        if result.returncode != 0:
            failures.append(format_output(result))
    return bool(failures), f"failures of the verifier: {failures}"


run_scenario(verify_saved_receipt)
