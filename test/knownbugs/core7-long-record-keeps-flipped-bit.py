"""A start must correct one flipped bit in the key directory's records.

Forty changes of a group fill the control record's list of revocations, as about 500 revocations do. Then one bit of r1's record flips.
Control: the group changes twice.
"""
import pathlib

from loop_lib import IS_CONTROL, Cluster, run_scenario


def check(cluster: Cluster) -> tuple[bool, str]:
    cluster.start()
    for number in range(2 if IS_CONTROL else 40):
        cluster.run_checked("group", "set", "shop", *(f"--service=shop-release-{number}-service-{index}" for index in range(20)))
    replica = cluster[1]
    replica.stop()
    record_path = pathlib.Path(replica.directory, "keys", "record")
    record = bytearray(record_path.read_bytes())
    record[100] ^= 1
    record_path.write_bytes(record)
    replica.start()
    cluster.wait_for_margin(2)
    is_discarded = "continuing without the record" in pathlib.Path(replica.log_path).read_text()
    return is_discarded, f"the start {'discards' if is_discarded else 'corrects'} a record of {len(record)} bytes with one flipped bit"


run_scenario(check)
