"""A pending member whose key directory is restored from a copy stalls its membership change for good.

r8 is to replace r1. It posts its encryption keys while r7 is down, and its key directory is then restored from a copy made
after `replica init`. Control: r8 restarts without the restore.
"""
import shutil
import time

from loop_lib import IS_CONTROL, Cluster, poll_until, run_scenario


def check_lost_seed(cluster: Cluster) -> tuple[bool, str]:
    cluster.start()
    added = cluster.create_replica(8)
    key_directory, copy_directory = f"{added.directory}/keys", f"{cluster.directory}/keys-copy"
    shutil.copytree(key_directory, copy_directory)
    added.start()
    cluster[7].stop()
    cluster.run_checked("member", "replace", "r1", added.member_path)
    cluster.wait_for_ceremony(["r7"])
    time.sleep(1)
    added.stop()
    if not IS_CONTROL:
        shutil.rmtree(key_directory)
        shutil.copytree(copy_directory, key_directory)
    added.start()
    cluster[7].start()
    is_member = poll_until(lambda: "r8" in cluster.list_member_names(), 45, 1)
    cluster.print_status()
    if is_member:
        return False, "r8 has replaced r1"
    status = added.get_status()
    return True, f"45 s after all eight replicas run, the change is pending; r8 waits for {status.get('waiting_for')!r}, and requests no resharing"


run_scenario(check_lost_seed)
