"""While `cert issue` replaces a credential, a reader must be able to open cert.pem. In the control the command writes to another directory."""
# Timing-dependent.
import multiprocessing
import os
from multiprocessing.sharedctypes import Synchronized
from pathlib import Path

from authz_lib import IS_CONTROL, Cluster, run_script

ISSUANCE_COUNT, READER_COUNT = 150, 2


def count_failed_opens(path: Path, failure_count: "Synchronized[int]") -> None:
    while True:
        try:
            os.close(os.open(path, os.O_RDONLY))
        except FileNotFoundError:
            failure_count.value += 1


def run_test(directory: Path) -> tuple[bool, str]:
    cluster, output_directory = Cluster(directory / "cluster"), directory / "tls"
    cluster.run_command("cert", "issue", "web", "--instance", "first", "--out", output_directory)
    failure_count = multiprocessing.Value("i", 0)
    readers = [multiprocessing.Process(target=count_failed_opens, args=(output_directory / "cert.pem", failure_count), daemon=True)
               for _ in range(READER_COUNT)]
    for reader in readers:
        reader.start()
    for index in range(ISSUANCE_COUNT):
        cluster.run_command("cert", "issue", "web", "--instance", f"w{index}", "--out", directory / "other" if IS_CONTROL else output_directory)
    result = failure_count.value
    for reader in readers:
        reader.kill()
    return result > 0, f"{result} opens of cert.pem failed with ENOENT during {ISSUANCE_COUNT} successful runs of cert issue"


run_script(run_test)
