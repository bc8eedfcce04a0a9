"""One leader keeps a dead host's endpoint in its service for almost a minute, by stopping the log's age.

The leader dates one batch 28 s ahead and the later ones 28 s behind. An agent then registers its endpoint and is killed.
Control: the leader's clock is right.
"""
import os
import time
from pathlib import Path

from logtime_lib import start_leader_with_clock_offset, stop_log_time
from loop_lib import IS_CONTROL, Cluster, log_step, poll_until, run_scenario, wait_until

PROMISED_SECONDS = 30
# A member votes against no host for 42 s after it has started to expect heartbeats.
ABSTENTION_SECONDS = 45


def check_dead_host(cluster: Cluster) -> tuple[bool, str]:
    def start_agent(number: int) -> None:
        config_path = Path(cluster.directory, f"agent{number}", "septet.toml")
        os.makedirs(config_path.parent)
        cluster.run_checked("host", "join", "--token", "join.token", "--name", f"agent{number}", "--datacenter", "dc1", config=str(config_path))
        config_path.write_text(config_path.read_text().split("[agent]")[0] + f"[agent]\ndns_listen = '127.0.0.1:{8100 + number}'\n"
                               f"status_listen = '127.0.0.1:{8200 + number}'\n[[service]]\nname = 'shop'\ninstance = 'i{number}'\n"
                               f"address = '10.0.1.{number}:443'\n[service.files]\ndirectory = 'tls'\n")
        cluster.start_daemon(f"{cluster.directory}/agent{number}.log", "agent", "--config", str(config_path))
        wait_until(f"the endpoint of agent{number}", lambda: f"10.0.1.{number}:" in cluster.run_command("name", "lookup", "shop").stdout)

    cluster.start()
    start_leader_with_clock_offset(cluster)
    start_agent(1)
    time.sleep(ABSTENTION_SECONDS)
    if not IS_CONTROL:
        stop_log_time(cluster)
    start_agent(2)
    time.sleep(2)
    cluster.processes[-1].kill()
    killed_at = time.monotonic()
    log_step("killed agent2")
    poll_until(lambda: "10.0.1.2:" not in cluster.run_checked("name", "lookup", "shop"), 80, 0.5)
    duration = time.monotonic() - killed_at
    return duration > PROMISED_SECONDS, f"the endpoint stayed for {duration:.0f} s after its agent was killed, expected at most {PROMISED_SECONDS} s"


run_scenario(check_dead_host)
