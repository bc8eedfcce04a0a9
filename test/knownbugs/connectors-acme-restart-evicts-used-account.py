"""Beyond 64 ACME accounts of an instance, the least recently used is deleted (docs/workloads.md).

The oldest of 64 accounts renews, the agent restarts, and another client registers. The account that was used last is deleted, and
lego cannot renew again. Control: the restart precedes the renewal.
"""
import os
import subprocess

import connectors_lib
import names_lib as lib

MAX_ACCOUNT_COUNT = 64


def check_eviction(cluster: lib.Cluster) -> tuple[bool, str]:
    cluster.start_dev()
    host = cluster.join_host("web-17")
    binding_key = os.urandom(32).hex()
    host.config_path.with_name("wiki.key").write_text(binding_key)
    host.write_config("acme_listen = '127.0.0.1:7755'\n[[service]]\nname = 'wiki'\ninstance = 'w1'\nacme = {key_file = 'wiki.key'}\n")

    def restart_agent() -> None:
        if host.agent:
            host.agent.terminate()
            host.agent.wait()
        host.start_agent()
        connectors_lib.wait_until_ready(host)

    def run_lego(account_index: int, *arguments: str) -> subprocess.CompletedProcess[str]:
        return subprocess.run(["lego", "--path", cluster.directory / f"lego-{account_index}", "--server", "http://127.0.0.1:7755/directory", "--email", "ops@example.com", "--accept-tos",
                               "--eab", "--kid", "w1.wiki", "--hmac", binding_key, "--http", "--domains", f"wiki.svc.{lib.DOMAIN}", *arguments], capture_output=True, text=True, timeout=60)

    for account_index in range(MAX_ACCOUNT_COUNT):
        if account_index % 15 == 0:
            restart_agent()  # This resets the rate limit.
        run_lego(account_index, "run").check_returncode()
    if lib.IS_CONTROL:
        restart_agent()
    run_lego(0, "renew", "--no-random-sleep").check_returncode()
    if not lib.IS_CONTROL:
        restart_agent()
    run_lego(MAX_ACCOUNT_COUNT, "run").check_returncode()
    result = run_lego(0, "renew", "--no-random-sleep")
    return result.returncode != 0, f"the renewal of the account that was used last exits with {result.returncode}: {result.stderr.splitlines()[-1]}"


lib.run_check(check_eviction)
