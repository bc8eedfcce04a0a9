"""A Go client whose calls a script chooses, on the cluster of loop_lib."""
from __future__ import annotations

import contextlib
import json
import pathlib
import signal
import subprocess
from collections.abc import Iterator

from history_lib import join_host, look_up_addresses, start_program
from loop_lib import Cluster, HarnessError, log_step, wait_until

NEW_ADDRESS = "10.0.0.3:443"


class GoClient:
    """Runs core7_submit.go.txt, which is built in the module of the current directory."""

    def __init__(self, cluster: Cluster) -> None:
        program, overlay_path = pathlib.Path(cluster.directory, "probe"), pathlib.Path(cluster.directory, "overlay.json")
        overlay_path.write_text(json.dumps({"Replace": {"cmd/probe/main.go": str(pathlib.Path(__file__).with_name("core7_submit.go.txt"))}}))
        subprocess.run(["go", "build", "-buildvcs=false", "-overlay", overlay_path, "-o", program, "./cmd/probe"], check=True)
        self.process = start_program(cluster, [program], join_host(cluster, "client"), stdin=subprocess.PIPE, stdout=subprocess.PIPE)

    def make_call(self, line: str, expected_outcome: str) -> None:
        assert self.process.stdin and self.process.stdout
        print(line, file=self.process.stdin, flush=True)
        outcome = self.process.stdout.readline().strip()
        log_step(f"{line}: {outcome}")
        if outcome != expected_outcome:
            raise HarnessError(f"{line} gives {outcome!r}, expected {expected_outcome!r}")


@contextlib.contextmanager
def pause_quorum(cluster: Cluster) -> Iterator[None]:
    processes = [process for number in (5, 6, 7) if (process := cluster[number].process)]
    for process in processes:
        process.send_signal(signal.SIGSTOP)
    yield
    for process in processes:
        process.send_signal(signal.SIGCONT)
    cluster.wait_for_margin(2)


def start_client_with_old_request(cluster: Cluster) -> GoClient:
    """The client's Deregister has an unknown outcome and commits. Its later Register of NEW_ADDRESS succeeds."""
    cluster.start()
    client = GoClient(cluster)
    client.make_call("register 10.0.0.2:443", "ok")
    with pause_quorum(cluster):
        client.make_call("deregister", "unknown")
    wait_until("the Deregister to commit", lambda: "a" not in look_up_addresses(cluster, "web"))
    client.make_call(f"register {NEW_ADDRESS}", "ok")
    return client
