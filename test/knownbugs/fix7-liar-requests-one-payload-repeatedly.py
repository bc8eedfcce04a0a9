"""One liar has a correct member send it over 100 MB a second.

The leader r1 gives r4 a payload of 1 MiB for a distant slot.
Trigger: it then requests that payload 320 times a second. With --control it stays honest.
"""
# Timing-dependent.
import json
import subprocess
import time
from pathlib import Path

from core_lib import BASE_PORT, IS_CONTROL, REPLICA_NUMBERS, STATUS_PORT_OFFSET, Cluster, require, run_script, send_http_request

LIAR, VICTIM, DURATION = 1, 4, 10
# A member gives a peer that catches up at most this many MiB a second.
MAX_RATE = 32


def read_written_bytes(cluster: Cluster, number: int) -> int:
    counters = dict(line.split(": ") for line in Path(f"/proc/{cluster.processes[number].pid}/io").read_text().splitlines())
    return int(counters["wchar"])


def get_leader() -> str:
    return json.loads(send_http_request(BASE_PORT + STATUS_PORT_OFFSET + VICTIM, "/status.json")[2])["leader"]


def check(cluster: Cluster) -> tuple[bool, str]:
    cluster.initialize()
    behaviour_file = cluster.directory / "behaviours"
    with open(cluster.directory / f"r{LIAR}.log", "ab") as log_file:
        cluster.processes[LIAR] = subprocess.Popen(
            [cluster.program_directory / "septet-fleet", "liar", "--config", cluster.get_path(LIAR, "replica.toml"), "--behaviour-file", behaviour_file],
            stdout=log_file, stderr=log_file, env=cluster.environment)
    cluster.start(*REPLICA_NUMBERS[1:])
    cluster.require_healthy()
    require(get_leader() == f"r{LIAR}", "the liar to lead")

    behaviour_file.write_text("" if IS_CONTROL else f"request-payloads:to=r{VICTIM}")
    start_bytes = read_written_bytes(cluster, VICTIM)
    time.sleep(DURATION)
    rate = (read_written_bytes(cluster, VICTIM) - start_bytes) / DURATION / 2**20
    has_bug = rate > MAX_RATE
    return has_bug, f"{'BUG' if has_bug else 'HOLDS'}: r{VICTIM} sends {rate:.0f} MiB a second, and {get_leader()} leads"


run_script(check)
