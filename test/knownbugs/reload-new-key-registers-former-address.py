"""A running agent adopts the key of a new `host join` (docs/authorization.md), and registers the addresses of its configuration (docs/agent.md).

A revoked host joins again in dc2, with a new address. Its agent registers the former address in dc2 with the new key.
Control: the host joins again in dc1, with the new address.
"""
import time

import connectors_lib
import names_lib as lib


def check_join(cluster: lib.Cluster) -> tuple[bool, str]:
    cluster.start_dev()
    host = cluster.join_host("web")
    host.write_config(lib.format_service("web", "w1", "10.1.0.1:443"))
    host.start_agent()
    connectors_lib.wait_until_ready(host)
    cluster.run_septet("host", "revoke", host.name)
    lib.wait_until(lambda: lib.list_addresses("web.svc") == [], 30, "the removal of the endpoint")
    datacenter = "dc1" if lib.IS_CONTROL else "dc2"
    host.base_config = host.base_config.replace("'dc1'", f"'{datacenter}'")
    host.write_config(lib.format_service("web", "w1", "10.2.0.1:443"))
    cluster.run_septet("token", "create", "test", "--out", "second.token")
    cluster.run_septet("host", "join", "--token", "second.token", "--datacenter", datacenter, "--name", host.name, config_path=host.config_path)
    lib.wait_until(lambda: lib.list_addresses("web.svc"), 60, "the new registration")
    time.sleep(15)
    addresses = lib.list_addresses("web.svc")
    lib.require(addresses, "the last lookup has no address")
    print(cluster.run_septet("name", "lookup", "web").stdout)
    return addresses != ["10.2.0.1"], f"addresses: {addresses}, expected 10.2.0.1; the agent's problems: {connectors_lib.list_problems(host)}"


lib.run_check(check_join)
