"""With two members silent, `log mirror` must get five attestations, also if a member rotates its key meanwhile.

Control: no key rotates.
"""
# Timing-dependent.
import signal
import threading
import time

from restore_lib import IS_CONTROL, Cluster, run_scenario

MIRROR_COUNT = 20


def check_mirror(cluster: Cluster) -> tuple[bool, str]:
    cluster.create_cluster()
    for name in ("r6", "r7"):
        cluster.processes[name].send_signal(signal.SIGSTOP)
    for index in range(2):
        threading.Thread(target=cluster.append_entries, args=(cluster.join_host(f"load{index}"), 150), daemon=True).start()
    mirrors = {}
    for name in (f"mirror{index}" for index in range(MIRROR_COUNT)):
        mirrors[name] = cluster.start_process(name, "log", "mirror", name, *cluster.list_log_flags())
        time.sleep(0.1)
    time.sleep(1)
    if not IS_CONTROL:
        cluster.run_command("member", "rotate", "r3")
    errors = [cluster.read_log(name).splitlines()[-1] for name, mirror in mirrors.items() if mirror.wait(120) != 0]
    return bool(errors), f"{len(errors)} of {MIRROR_COUNT} mirrors fail: {errors[:1]}"


run_scenario(check_mirror)
