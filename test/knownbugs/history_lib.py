"""Shared code of the history-*.py scripts, which use the cluster of restore_lib."""
import json
import subprocess
from collections.abc import Sequence

from restore_lib import DOMAIN, Cluster, HarnessError

BASE_GROUP_ID = 52000


def create_placed_cluster(cluster: Cluster, sites: Sequence[str]) -> None:
    """Starts one member for each element of sites. Each has its own group ID, by which nftables selects its connections."""
    numbers = range(1, len(sites) + 1)
    for name in ("alice", "bob"):
        cluster.run_command("key", "generate", name + ".key")
    for number, site in zip(numbers, sites):
        address = f"127.0.0.1:{7700 + number}"
        cluster.run_command("replica", "init", "--dir", f"r{number}", "--name", f"r{number}", "--datacenter", site, "--address", address, "--listen", address,
                            "--log-listen", f"127.0.0.1:{7720 + number}", "--status-listen", f"127.0.0.1:{7760 + number}", "--genesis", cluster.get_path("genesis.pem"))
    cluster.run_command("genesis", "create", "--domain", DOMAIN, "--threshold", 2, "--admin", "alice.pub", "--admin", "bob.pub", *[f"r{number}/member.toml" for number in numbers])
    cluster.run_command("genesis", "sign", "genesis.pem", "--admin-key", "alice.key", "--admin-key", "bob.key")
    for machine in ("admin", "monitor"):
        cluster.create_admin_machine(machine)
    for number in numbers:
        with open(cluster.get_path(f"r{number}.log"), "ab") as output:
            cluster.processes[f"r{number}"] = subprocess.Popen([cluster.program, "replica", "run", "--config", f"r{number}/replica.toml"], cwd=cluster.directory,
                                                               env=cluster.build_environment("admin"), stdout=output, stderr=output, group=BASE_GROUP_ID + number)
    cluster.wait_until_serving(len(sites))
    cluster.run_command("group", "set", "all", "--service", "*", "--network", "10.0.0.0/8")
    cluster.run_command("token", "create", "all", "--uses", 100, "--out", "all.token")


def partition_replicas(first: Sequence[int], second: Sequence[int]) -> None:
    """Drops the packets between the replicas in first and those in second. Hosts still reach all of them."""
    links = json.loads(subprocess.check_output(["ip", "-json", "link", "show", "up"]))
    if [link["ifname"] for link in links if link] != ["lo"]:
        raise HarnessError("expected a network namespace in which only lo is up")
    script = "add table inet history\nadd chain inet history output { type filter hook output priority 0; }\n"
    for senders, receivers in ((first, second), (second, first)):
        group_ids, ports = ", ".join(str(BASE_GROUP_ID + number) for number in senders), ", ".join(str(7700 + number) for number in receivers)
        script += f"add rule inet history output meta skgid {{ {group_ids} }} tcp dport {{ {ports} }} drop\n"
    subprocess.run(["nft", "-f", "-"], input=script, text=True, check=True)
