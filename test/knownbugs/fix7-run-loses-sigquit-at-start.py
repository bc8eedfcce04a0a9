"""A SIGQUIT must end `septet run` or reach its command, also in the instant before that starts.

Control: the signal is SIGTERM.
"""
# Timing-dependent.
import signal
import subprocess
from contextlib import suppress
from pathlib import Path

from restore_lib import IS_CONTROL, PROGRAM, Cluster, run_scenario

TRIAL_COUNT = 5


def has_child(process_id: int) -> bool:
    with suppress(OSError):
        return any(path.read_text() for path in Path(f"/proc/{process_id}/task").glob("*/children"))
    return False


def is_signal_lost(socket_path: str) -> bool:
    """Sends the signal once the runner has its first child, and reports whether the command still runs to its end."""
    runner = subprocess.Popen(["env", "--default-signal", "prlimit", "--core=0", PROGRAM, "run", "job", "--socket", socket_path, "--", "sleep", "2"])
    while runner.poll() is None and not has_child(runner.pid):
        pass
    runner.send_signal(signal.SIGTERM if IS_CONTROL else signal.SIGQUIT)
    return runner.wait() == 0


def check_signals(cluster: Cluster) -> tuple[bool, str]:
    cluster.create_cluster()
    host, socket_path = cluster.join_host("h1"), cluster.get_path("api.sock")
    host.write_config({})
    with open(host.get_path("septet.toml"), "a") as file:
        file.write(f'api_socket = "{socket_path}"\n\n[[claim]]\nuser = "root"\nservices = ["job"]\n')
    host.start_agent()
    lost_count = sum(is_signal_lost(socket_path) for _ in range(TRIAL_COUNT))
    return lost_count > 0, f"{lost_count} of {TRIAL_COUNT} commands ran to their end despite the signal"


run_scenario(check_signals)
