"""A new host, an auditor and a mirror must work on a cluster of any number of epochs.

The members rotate their keys until the chain has 55 links, as the default schedule does in eight weeks.
Control: it has 40.
"""
import os

from loop_lib import IS_CONTROL, Cluster, get_last_line, log_step, run_scenario, wait_until

EPOCH_COUNT = int(os.environ.get("EPOCH_COUNT", 40 if IS_CONTROL else 55))


def check(cluster: Cluster) -> tuple[bool, str]:
    cluster.start()
    while (epoch := cluster[1].get_status()["epoch"]) < EPOCH_COUNT:
        cluster.run_checked("member", "rotate", f"r{epoch % 7 + 1}")
        wait_until("the next epoch", lambda: cluster[1].get_status()["epoch"] > epoch)
    cluster.wait_for_margin(2)
    os.mkdir(f"{cluster.directory}/new")
    cluster.run_checked("token", "create", "all", "--out", "new.token")
    sources = [f"--log=127.0.0.1:{replica.log_port}" for replica in cluster.replicas.values()]
    results = {
        "host join": cluster.run_command("host", "join", "--token", "new.token", "--name", "h2", "--datacenter", "dc1", config=f"{cluster.directory}/new/septet.toml"),
        "cert issue": cluster.run_command("cert", "issue", "web", "--instance", "second", "--out", "second", config=cluster.host_config),
        "audit": cluster.run_command("audit", "--once", "--dir", "audit", *sources),
        "log mirror": cluster.run_command("log", "mirror", "mirror", *sources),
    }
    for name, result in results.items():
        log_step(f"{name} exits with {result.returncode}: {get_last_line(result)}")
    failed = [name for name, result in results.items() if result.returncode]
    return bool(failed), f"in epoch {epoch}, these commands fail: {', '.join(failed) or 'none'}"


run_scenario(check)
