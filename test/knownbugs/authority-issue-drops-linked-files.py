"""A killed `cert issue` must leave the old files or the new ones, also if the old ones are symbolic links. In the control they are regular files."""
import os
import signal
import subprocess
from pathlib import Path

from authz_lib import IS_CONTROL, Cluster, HarnessError, get_program_path, run_script

NAMES = ("bundle.pem", "cert.pem", "key.pem", "receipt.tlog-proof")


def is_staged(path: Path) -> bool:
    try:
        return os.readlink(path).startswith(".septet-issue")
    except OSError:
        return False


def run_test(directory: Path) -> tuple[bool, str]:
    cluster, output_directory = Cluster(directory / "cluster"), directory / "tls"
    arguments = ("cert", "issue", "web", "--instance", "w1", "--out", output_directory)
    cluster.run_command(*arguments)
    if not IS_CONTROL:
        (directory / "store").mkdir()
        for name in NAMES:
            (output_directory / name).rename(directory / "store" / name)
            (output_directory / name).symlink_to(directory / "store" / name)
    # Each fsync takes 200 ms, as on a busy disk.
    process = subprocess.Popen(["strace", "-f", "-o", "/dev/null", "-e", "trace=fsync", "-e", "inject=fsync:delay_enter=200000",
                                get_program_path(), "--config", cluster.config_path, *arguments], start_new_session=True)
    while not is_staged(output_directory / NAMES[-1]):
        if process.poll() is not None:
            raise HarnessError(f"cert issue exited with {process.returncode} before it was killed")
    os.killpg(process.pid, signal.SIGKILL)
    process.wait()
    missing_names = [name for name in NAMES if not (output_directory / name).exists()]
    return bool(missing_names), f"after SIGKILL during an fsync, the dangling links are {missing_names}, expected none"


run_script(run_test)
