"""An agent stays ready if a CRL arrives at the start of a reload_command that succeeds after 27 s, within its timeout of 30 s.

With --control the command takes 20 s.
"""
# Timing-dependent.
import time

import connectors_lib
import names_lib as lib

COMMAND_DURATION = 20 if lib.IS_CONTROL else 27
# Only the first run after the creation of the file slow takes COMMAND_DURATION.
RELOAD_SCRIPT = f"echo >>../starts; if rm ../slow; then sleep {COMMAND_DURATION}; fi"


def check_readiness(cluster: lib.Cluster) -> tuple[bool, str]:
    cluster.start_dev()
    host = cluster.join_host("h1")
    starts_path, slow_path = host.config_path.with_name("starts"), host.config_path.with_name("slow")
    for instance in ("o1", "o2"):
        cluster.run_septet("cert", "issue", "other", "--instance", instance, "--out", instance)
    host.write_config(lib.format_service("shop", "s1", "10.1.0.7:443", f"reload_command = ['sh', '-c', '{RELOAD_SCRIPT}']"))
    host.start_agent()
    connectors_lib.wait_until_ready(host)
    lib.wait_until(starts_path.exists, 30, "the first reload")
    time.sleep(6)
    slow_path.touch()
    cluster.run_septet("instance", "revoke", "other", "--instance", "o1")
    lib.wait_until(lambda: not slow_path.exists(), 30, "the slow reload")
    start_count = len(starts_path.read_text())
    cluster.run_septet("instance", "revoke", "other", "--instance", "o2")
    problems: list[str] = []

    def has_next_reload_started() -> bool:
        problems.extend(connectors_lib.list_problems(host))
        return len(starts_path.read_text()) > start_count

    lib.wait_until(has_next_reload_started, 60, "the next reload")
    lib.require(all("has been pending" in problem for problem in problems), f"problems are {set(problems)}, expected only a pending write")
    return bool(problems), f"the agent was unready in {len(problems)} samples: {problems[:1]}"


lib.run_check(check_readiness)
