"""The abandoned member supplies the head of a boundary whose entries the survivors hold. Only learners cancel the recovery, and the cluster halts again.

r5 and r7 withhold their cosignatures, only so that r7 alone has the head at the power loss. With --control r7 starts once the cluster serves.
"""
# Timing-dependent.
import signal
import time

from restore_lib import ALL_REPLICAS, IS_CONTROL, PROGRAM, Cluster, format_output, log_step, poll_until, run_scenario, wait_until


def check_returned_head(cluster: Cluster) -> tuple[bool, str]:
    cluster.create_cluster()
    cluster.stop_replicas([5, 7])
    for name in ("r5", "r7"):
        cluster.start_process(name, "liar", "--config", f"{name}/replica.toml", "--behaviour", "no-cosignatures", program=PROGRAM + "-fleet")
    next_epoch = cluster.wait_until_serving()["epoch"] + 1
    time.sleep(2)  # A replica saves its head and its size mark once a second.
    cluster.stop_replicas([3])
    cluster.delete_data([3])
    cluster.start_replicas([3])
    wait_until("r7 has the head of the rotation of r3", lambda: f'"entered epoch" epoch={next_epoch}' in cluster.read_log("r7"), interval=0.001)
    cluster.stop_replicas(signal_number=signal.SIGKILL)
    cluster.delete_data([3, 4, 5])
    cluster.start_replicas(range(1, 7))
    cluster.wait_for_learners(3, 6)
    time.sleep(2)  # The learners catch up.
    cluster.run_command("recover", "--abandon", "r7", "--timeout", "30s", "--out", "first.pem")
    cluster.stop_replicas([2])
    log_step(format_output(cluster.run_command("request", "submit", "first.pem", "--timeout", "30s")))
    if not IS_CONTROL:
        cluster.start_replicas([7])
    time.sleep(3)  # This is less than stalledRecoveryTimeout.
    cluster.start_replicas([2])
    if IS_CONTROL:
        cluster.wait_until_serving(6)
        cluster.start_replicas([7])
    if poll_until(lambda: cluster.get_serving_status(6), 30):
        return False, "the recovery has resumed the cluster"
    print(cluster.run_command("status", check=False).stdout)
    cluster.print_log_tail("r3")
    cancelling_names = [f"r{number}" for number in ALL_REPLICAS if "cancelling the admin recovery" in cluster.read_log(f"r{number}")]
    result = cluster.run_command("recover", "--timeout", "10s", check=False)
    log_step(f"the next recover exited with {result.returncode}: {format_output(result)}")
    if result.returncode != 0:
        cluster.stop_replicas([3])
        cluster.delete_data([3])
        cluster.start_replicas([3])
        cluster.wait_for_learners(3)
        cluster.recover_cluster()
    return True, f"seven running members have no quorum after 30 s; {cancelling_names} have cancelled the recovery, and the next recover exits with {result.returncode}"


run_scenario(check_returned_head)
