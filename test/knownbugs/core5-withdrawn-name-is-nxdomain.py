"""An alias, a tag or an SRV name whose only endpoint is unhealthy gives NXDOMAIN, where docs/names.md promises NOERROR.

Control: the endpoint stays healthy.
"""
import socket

import dns.message
import dns.query
import dns.rcode

from history_lib import DOMAIN, Agent, look_up_addresses
from loop_lib import IS_CONTROL, Cluster, log_step, run_scenario, wait_until

HEALTH_PORT = 8500
SERVICE_SETTINGS = f"""
[[service]]
name = 'db'
instance = 'd1'
address = '10.1.0.1:5432'
aliases = ['wiki']
tags = ['primary']
ports = {{sql = 5432}}
health = {{tcp = '127.0.0.1:{HEALTH_PORT}', interval = '1s', timeout = '1s'}}
"""
QUESTIONS = [("db.svc", "A"), ("wiki", "A"), ("primary.tag.db.svc", "A"), ("_db._tcp.svc", "SRV"), ("_sql._tcp.db.svc", "SRV")]


def query_rcode(agent: Agent, name: str, record_type: str) -> str:
    query = dns.message.make_query(f"{name}.{DOMAIN}.", record_type)
    return dns.rcode.to_text(dns.query.udp(query, "127.0.0.1", port=agent.dns_port, timeout=6).rcode())


def check_withdrawn_names(cluster: Cluster) -> tuple[bool, str]:
    cluster.start()
    cluster.run_checked("group", "set", "all", "--service", "*", "--service", "@wiki", "--network", "10.0.0.0/8")
    listener = socket.create_server(("127.0.0.1", HEALTH_PORT), backlog=1024)
    agent = Agent(cluster, 1, SERVICE_SETTINGS).start()
    wait_until("every name", lambda: all(query_rcode(agent, *question) == "NOERROR" for question in QUESTIONS))
    if not IS_CONTROL:
        listener.close()
        wait_until("the withdrawal", lambda: look_up_addresses(cluster, "db", "--withdrawn") and not agent.query_dns("db.svc")[1])
    rcodes = {name: query_rcode(agent, name, record_type) for name, record_type in QUESTIONS}
    log_step(str(rcodes))
    denied_names = [name for name, rcode in rcodes.items() if rcode == "NXDOMAIN"]
    return bool(denied_names), f"NXDOMAIN for {denied_names}, and {rcodes['db.svc']} for db.svc"


run_scenario(check_withdrawn_names)
