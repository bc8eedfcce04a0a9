"""A replica that listens on all addresses answers a datagram through the interface on which it arrived, whatever the route back is.

Control: the same routes, and each replica listens on its one address.
"""
import os
import pathlib
import signal
import subprocess
import time

import loop_lib
from history_lib import join_host, look_up_addresses
from loop_lib import IS_CONTROL, Cluster, HarnessError, get_last_line, log_step, run_scenario, wait_until

SERVER_IP, HOST_IP = "10.9.0.1", "10.9.9.9"
RELAY_COUNT = 4
MAX_DELAY = 4 * RELAY_COUNT  # the least that docs/relays.md gives for a host without UDP


class RoutedReplica(loop_lib.Replica):
    @property
    def address(self) -> str:
        return f"{SERVER_IP}:{self.port}"

    def start(self) -> None:
        if not IS_CONTROL:
            path = pathlib.Path(self.config_path)
            path.write_text(path.read_text().replace(self.address, f":{self.port}"))
        super().start()


def create_host_network(cluster: Cluster) -> list[str]:
    """Returns the prefix of a command in a namespace that sends through the link up0, and receives through down0."""
    holder = subprocess.Popen(["unshare", "--net", "sleep", "infinity"])
    cluster.processes.append(holder)
    wait_until("the host's namespace", lambda: os.readlink(f"/proc/{holder.pid}/ns/net") != os.readlink("/proc/self/ns/net"))
    prefix = ["nsenter", f"--net=/proc/{holder.pid}/ns/net"]

    def configure_side(command_prefix: list[str], side: int, address: str, route: str) -> None:
        commands = ["link set lo up", f"address add {address}/32 dev lo", f"address add 10.9.1.{side}/30 dev up0", f"address add 10.9.2.{side}/30 dev down0",
                    "link set up0 up", "link set down0 up", f"route add {route}"]
        subprocess.run([*command_prefix, "ip", "-batch", "-"], input="\n".join(commands), text=True, check=True)
        # As a router would, each side answers ARP only for the address of the link.
        subprocess.run([*command_prefix, "sh", "-c", "cd /proc/sys/net/ipv4/conf; echo 1 > all/arp_ignore; echo 2 > all/arp_announce; echo 2 > all/rp_filter"], check=True)

    for link in ("up0", "down0"):
        subprocess.run(["ip", "link", "add", link, "type", "veth", "peer", "name", link, "netns", str(holder.pid)], check=True)
    configure_side([], 1, SERVER_IP, f"{HOST_IP} via 10.9.2.2")
    configure_side(prefix, 2, HOST_IP, f"{SERVER_IP} via 10.9.1.1 src {HOST_IP}")
    return prefix


def check_fallback(cluster: Cluster) -> tuple[bool, str]:
    prefix = create_host_network(cluster)
    cluster.start()
    cluster.run_checked("group", "set", "relays", "--service", "_relay", "--network", "10.0.0.0/8")
    cluster.run_checked("token", "create", "relays", "--uses", RELAY_COUNT, "--out", "relay.token")
    relays = [cluster.start_daemon(f"{cluster.directory}/relay{number}.log", "relay", "--config", str(join_host(cluster, f"relay{number}", token="relay.token")),
                                   "--listen", f"{SERVER_IP}:{7750 + number}", "--status-listen", f"127.0.0.1:{8700 + number}") for number in range(RELAY_COUNT)]
    wait_until("the relays", lambda: len(look_up_addresses(cluster, "_relay.dc1")) == RELAY_COUNT)
    cluster.run_checked("token", "create", "all", "--out", "routed.token")
    config_path = join_host(cluster, "routed", token="routed.token")

    def measure_registration(instance: str) -> float:
        start = time.monotonic()
        result = subprocess.run([*prefix, cluster.program, "name", "register", "web", "--instance", instance, "--address", "10.1.0.1:443", "--timeout", "60s", "--config", config_path],
                                capture_output=True, text=True)
        if result.returncode != 0:
            raise HarnessError(f"the registration of {instance} exited with {result.returncode}: {get_last_line(result)}")
        return time.monotonic() - start

    time.sleep(6)  # A replica grants no dial in its first 5 s.
    log_step(f"a registration through the relays takes {measure_registration('before'):.1f} s")
    for relay in relays:
        relay.send_signal(signal.SIGSTOP)
    delay = measure_registration("after")
    return delay > MAX_DELAY, f"with {RELAY_COUNT} paused relays a registration takes {delay:.1f} s"


loop_lib.Replica = RoutedReplica
run_scenario(check_fallback)
