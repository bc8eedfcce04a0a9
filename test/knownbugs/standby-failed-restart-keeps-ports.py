"""The new process of an overlapping restart registers the same address with another named port, and exits. The old process keeps running.

Once the new process is marked down, its port must not resolve. With --control it uses its own instance ID.
"""
import dns.message
import dns.query

from restore_lib import DOMAIN, IS_CONTROL, Cluster, Host, poll_until, run_scenario, wait_until
from standby_lib import build_probe, start_program


def resolve_ports(observer: Host) -> list[int]:
    response = dns.query.udp(dns.message.make_query(f"_admin._tcp.web.svc.{DOMAIN}", "SRV"), "127.0.0.1", port=observer.dns_port, timeout=6)
    return sorted(record.port for record_set in response.answer for record in record_set)


def check_named_port(cluster: Cluster) -> tuple[bool, str]:
    build_probe(cluster)
    cluster.create_cluster()
    host, observer = cluster.join_host("h1"), cluster.join_host("observer")
    observer.write_config({})
    observer.start_agent()
    start_program(observer, "other", "other", "10.0.0.9:80", "9009")
    start_program(host, "old", "a", "10.0.0.1:80", "9001")
    start_program(host, "new", "b" if IS_CONTROL else "a", "10.0.0.1:80", "9002")
    wait_until("the port 9002 resolves", lambda: 9002 in resolve_ports(observer))
    cluster.stop_processes(["new"])
    poll_until(lambda: resolve_ports(observer) in ([9009], [9001, 9009]), 45)
    ports = resolve_ports(observer)
    return 9002 in ports, f"the SRV ports are {ports}, expected [9001, 9009]"


run_scenario(check_named_port)
