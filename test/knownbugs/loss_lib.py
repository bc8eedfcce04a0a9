"""Shared code of the loss-*.py scripts, which use the cluster of restore_lib."""
import signal
import time
from collections.abc import Sequence

from cryptography import x509

from restore_lib import Cluster, Host

SURVIVORS, EMPTIED, HOLDERS = (1, 2), (3, 4, 5), (6, 7)


def list_revoked_serials(host: Host) -> set[int]:
    return {entry.serial_number for entry in x509.load_pem_x509_crl(host.run_command("crl", "--timeout", "30s").stdout.encode())}


def lose_data(cluster: Cluster, emptied: Sequence[int] = EMPTIED) -> None:
    """Kills every replica, deletes the data of emptied, and starts those and SURVIVORS."""
    time.sleep(2)  # A replica saves its head and its size mark once a second.
    cluster.stop_replicas(signal_number=signal.SIGKILL)
    cluster.delete_data(emptied)
    cluster.start_replicas((*SURVIVORS, *emptied))
    cluster.wait_for_learners(len(emptied), 5)
