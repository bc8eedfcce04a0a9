"""`septet crl --allow-stale` works without a quorum, from one replica (docs/cli.md, its help).

Six replicas are unresponsive and do not refuse connections. Some commands time out before they have asked the seventh.
Control: the six refuse connections.
"""
# Timing-dependent.
import concurrent.futures
import os
import signal
import time

import names_lib as lib

COMMAND_COUNT = 24


def check_stale_crl(cluster: lib.Cluster) -> tuple[bool, str]:
    cluster.start_dev()
    host = cluster.join_host("reader")
    cluster.run_septet("crl", config_path=host.config_path)
    time.sleep(2)
    for number in range(1, 7):
        os.kill(int((cluster.directory / f"dev/r{number}/pid").read_text()), signal.SIGKILL if lib.IS_CONTROL else signal.SIGSTOP)
    with concurrent.futures.ThreadPoolExecutor(COMMAND_COUNT) as executor:
        results = list(executor.map(lambda _: cluster.run_septet("crl", "--allow-stale", config_path=host.config_path, check=False), range(COMMAND_COUNT)))
    errors = [result.stderr.strip() for result in results if result.returncode != 0]
    return bool(errors), f"{len(errors)} of {COMMAND_COUNT} commands failed with r7 reachable: {errors[:1]}"


lib.run_check(check_stale_crl)
