"""A recovery from a mirror that an earlier loss has overtaken drops entries that the mirror and a replica hold, and that every recovery has kept.

With --control the last restore is from the mirror that ends exactly where the first recovery did.
"""
import signal

from operator_lib import IS_CONTROL, Cluster, format_output, log_step, run_scenario


def check_held_entries(cluster: Cluster) -> tuple[bool, str]:
    cluster.create_cluster()
    host = cluster.join_host("h1")
    index = host.issue_certificate("kept")
    common_size = cluster.update_mirror("shorter")
    host.issue_certificate("lost")
    cluster.update_mirror("longer")
    cluster.restore_replicas("shorter")
    cluster.recover_cluster("--accept-loss")  # The mirror "longer" now refuses the log, and docs/auditing.md says to keep it.

    cluster.stop_replicas(signal_number=signal.SIGKILL)
    cluster.delete_data([1, 2, 3])
    cluster.start_replicas()
    cluster.wait_for_learners(3)
    cluster.recover_cluster()
    cluster.run_command("cert", "verify", "kept")

    cluster.stop_replicas(signal_number=signal.SIGKILL)
    cluster.delete_data()
    cluster.run_command("log", "restore", "r1/data", "--log", "shorter" if IS_CONTROL else "longer")  # "While any replica has the log, the others fetch it themselves."
    cluster.start_replicas()
    cluster.wait_for_learners(7)
    log_step(" ".join(cluster.run_command("recover", "--accept-loss", "--timeout", "30s", "--out", "last.pem").stdout.split())[:200])
    kept_size = cluster.run_json("request", "submit", "last.pem", "--timeout", "30s")["tree"]["size"]
    cluster.wait_until_serving()
    verified = cluster.run_command("cert", "verify", "kept", check=False)
    log_step(f"cert verify of index {index} exits with {verified.returncode}: {format_output(verified)}")
    return kept_size < common_size, (
        f"the recovery keeps {kept_size} entries, and the restored mirror has {common_size} of the current log; cert verify of index {index} exits with {verified.returncode}")


run_scenario(check_held_entries)
