"""Fewer than f+1 replicas cannot make a call fail (client/doc.go).

A host has 1,024 senders. A program calls Register with a timeout of 4 s while one replica is paused. With --control the host has 800 senders.
"""
# Timing-dependent.
import concurrent.futures
import os
import shutil
import signal
import subprocess
import time

from restore_lib import ALL_REPLICAS, IS_CONTROL, Cluster, HarnessError, run_scenario
from standby_lib import build_probe

INSTANCE_COUNT = 8
START_COUNT = 100 if IS_CONTROL else 135


def check_registrations(cluster: Cluster) -> tuple[bool, str]:
    probe = build_probe(cluster)
    shutil.copy(os.path.join(os.path.dirname(__file__), "sender_limit_probe.go.txt"), cluster.get_path("caller.go"))
    subprocess.run(["go", "build", "-o", cluster.get_path("caller"), cluster.get_path("caller.go")], check=True)
    cluster.create_cluster()
    environment = cluster.build_environment(cluster.join_host("h1").name)

    def run_crash_loop(number: int) -> None:
        for _ in range(START_COUNT):
            with subprocess.Popen([probe, "register", f"i{number}", f"10.0.0.{number + 1}:80"], env=environment, stdout=subprocess.PIPE) as process:
                process.stdout.readline()
                process.kill()
    with concurrent.futures.ThreadPoolExecutor(INSTANCE_COUNT) as executor:
        list(executor.map(run_crash_loop, range(INSTANCE_COUNT)))

    results = []
    with subprocess.Popen([cluster.get_path("caller")], env=environment, stdin=subprocess.PIPE, stdout=subprocess.PIPE, text=True) as caller:
        def register_instance(instance: str) -> str:
            print(instance, file=caller.stdin, flush=True)
            return caller.stdout.readline().strip()
        for number in ALL_REPLICAS:
            if (result := register_instance(f"healthy{number}")) != "<nil>":
                raise HarnessError(f"Register has failed with seven replicas: {result}")
            cluster.processes[f"r{number}"].send_signal(signal.SIGSTOP)
            results.append(register_instance(f"paused{number}"))
            cluster.processes[f"r{number}"].send_signal(signal.SIGCONT)
            time.sleep(1)
    errors = [result for result in results if result != "<nil>"]
    return bool(errors), f"{len(errors)} of {len(results)} calls failed with one paused replica: {errors[:1]}"


run_scenario(check_registrations)
