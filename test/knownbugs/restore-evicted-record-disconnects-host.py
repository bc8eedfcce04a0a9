"""A host that has stored a dropped epoch link never reconnects if it is stopped during 17 recoveries.

With --control there are 16 recoveries, so the members still serve the record of the first.
"""
# Timing-dependent.
import signal
import time

from restore_lib import IS_CONTROL, Cluster, format_output, run_scenario, wait_until

RECOVERY_COUNT = 16 if IS_CONTROL else 17
PARTICIPANTS = range(1, 6)  # All five cosign each link, so none of the later links verifies after the dropped one.


def recover_from_mirror(cluster: Cluster) -> None:
    time.sleep(1.5)  # A replica saves its head and its size mark once a second.
    cluster.stop_replicas(signal_number=signal.SIGKILL)
    cluster.delete_data(PARTICIPANTS)
    for number in PARTICIPANTS:
        cluster.run_command("log", "restore", f"r{number}/data", "--log", cluster.get_path("mirror"))
    cluster.start_replicas(PARTICIPANTS)
    cluster.wait_for_learners(len(PARTICIPANTS), len(PARTICIPANTS))
    time.sleep(1.5)  # The members exchange their links and learner marks.
    cluster.run_command("recover", "--accept-loss", "--abandon", "r6,r7", "--timeout", "30s")
    cluster.wait_until_serving(len(PARTICIPANTS))


def check_host(cluster: Cluster) -> tuple[bool, str]:
    cluster.create_cluster()
    host = cluster.join_host("h1")
    cluster.update_mirror()
    epoch = cluster.wait_until_serving()["epoch"]
    cluster.run_command("member", "rotate", "r7", "--timeout", "30s")
    wait_until(f"epoch {epoch} ends", lambda: cluster.get_status().get("epoch", 0) > epoch)
    host.write_config({"db": "10.0.0.1:1"})
    host.start_agent()
    host.stop_agent()
    for _ in range(RECOVERY_COUNT):
        recover_from_mirror(cluster)
    result = host.run_command("cert", "issue", "web", "--instance", "after", "--out", "after", "--timeout", "20s", check=False)
    return result.returncode != 0, f"cert issue exits with {result.returncode}: {format_output(result)}"


run_scenario(check_host)
