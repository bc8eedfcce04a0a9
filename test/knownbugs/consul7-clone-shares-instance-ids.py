"""A clone that has joined under its own name keeps the original's Consul instance IDs, so it cannot register the same service ID,
and passes the original's address once that host is down.

The control copies no state directory.
"""
import json
import shutil
import time

from consul_lib import call_consul, join_consul_host, register_service, start_consul_agent
from hosts_lib import wait_for_addresses, wait_for_down_mark
from names_lib import IS_CONTROL, Cluster, run_check


def check(cluster: Cluster) -> tuple[bool, str]:
    cluster.start_dev()
    original = join_consul_host(cluster, "original")
    start_consul_agent(original)
    register_service(original, {"Name": "web", "Address": "10.1.0.7", "Port": 8080})
    wait_for_addresses("web.svc", ["10.1.0.7"])
    clone = join_consul_host(cluster, "clone")
    if not IS_CONTROL:
        shutil.copytree(original.config_path.with_name("state"), clone.config_path.with_name("state"), dirs_exist_ok=True)
    start_consul_agent(clone)
    status, text = call_consul(clone, "PUT", "agent/service/register", {"Name": "web", "Address": "10.1.0.8", "Port": 8080})
    print(text)
    original.agent.kill()
    wait_for_down_mark(cluster, original)
    time.sleep(40)
    passing = [entry["Service"]["Address"] for entry in json.loads(call_consul(clone, "GET", "health/service/web?passing")[1])]
    return (status, passing) != (200, ["10.1.0.8"]), f"the clone's registration of 10.1.0.8 gave {status}; 40 s after the mark of 10.1.0.7, health/service passes {passing}"


run_check(check)
