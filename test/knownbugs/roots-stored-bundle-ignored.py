"""A restarted Go identity without a state file forgets the new root, although its stored credential has it.

With --control the remaining replicas are not restarted, so they supply the roots."""
import time

from connectors_lib import stop_quorum
from names_lib import IS_CONTROL, require, run_check, wait_until
from roots_lib import wait_for_root


def check_handshake(cluster):
    program = cluster.build_go_program("roots_stored_bundle.go.txt")
    cluster.start_dev()
    host = cluster.join_host("h1")
    cluster.run_septet("root", "rotate")
    wait_for_root(cluster, 1, "pending")
    cluster.start_process("probe", [program, host.config_path, cluster.directory])
    wait_until(lambda: "activation" in cluster.read_log("probe"), 30, "the certificate of root 0")
    cluster.run_septet("root", "activate", 1)
    (cluster.directory / "activation").touch()
    wait_until(lambda: "outage" in cluster.read_log("probe"), 30, "the first handshake")
    time.sleep(3)  # Every replica has the CRL signed.
    stop_quorum(cluster)
    for member in () if IS_CONTROL else ("r1", "r2", "r3", "r4"):
        cluster.stop_replica(member)
        cluster.start_replica(member)
    wait_until(lambda: cluster.run_septet("status", check=False).returncode == 0, 30, "a replica")
    (cluster.directory / "outage").touch()
    wait_until(lambda: "result:" in cluster.read_log("probe"), 60, "the second handshake")
    result = cluster.read_log("probe").split("result:")[1].strip()
    require(result == "<nil>" or "unknown authority" in result, f"unexpected error: {result}")
    return result != "<nil>", f"the handshake with a peer of the active root returns {result}"


run_check(check_handshake)
