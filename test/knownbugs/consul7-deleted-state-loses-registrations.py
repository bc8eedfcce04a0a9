"""The agent restores a deleted state directory without the registrations of Consul's API, so its next restart releases them.

The control deletes nothing.
"""
import shutil
import time

from consul_lib import call_consul, join_consul_host, register_service, start_consul_agent, stop_agent
from hosts_lib import get_agent_status, wait_for_addresses
from names_lib import IS_CONTROL, Cluster, list_addresses, run_check


def check(cluster: Cluster) -> tuple[bool, str]:
    cluster.start_dev()
    host = join_consul_host(cluster, "h1")
    start_consul_agent(host)
    register_service(host, {"Name": "web", "Address": "10.1.0.7", "Port": 8080})
    wait_for_addresses("web.svc", ["10.1.0.7"])
    state_directory = host.config_path.with_name("state")
    if not IS_CONTROL:
        shutil.rmtree(state_directory)
    time.sleep(10)
    restored_names, status = sorted(path.name for path in state_directory.iterdir()), get_agent_status(host)
    stop_agent(host)
    start_consul_agent(host)
    time.sleep(15)
    addresses, services = list_addresses("web.svc"), call_consul(host, "GET", "agent/services")[1].strip()
    return addresses != ["10.1.0.7"], (f"the state directory had {restored_names}, with ready {status.get('ready')} and consul_problems {status.get('consul_problems')}; "
                                       f"after a restart DNS gives {addresses}, and agent/services {services}")


run_check(check)
