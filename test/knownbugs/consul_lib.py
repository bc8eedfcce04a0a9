"""Agents that serve Consul's API, on the cluster of names_lib."""
from __future__ import annotations

import json
import secrets
import urllib.error
import urllib.request
from typing import Any

from hosts_lib import OPENER
from names_lib import Cluster, Host, require, wait_until

CONSUL_TOKEN = secrets.token_hex(32)


def call_consul(host: Host, method: str, path: str, body: dict[str, Any] | None = None) -> tuple[int, str]:
    """Return the status and the text of the response, or 0 and the error if the agent does not answer."""
    data = None if body is None else json.dumps(body).encode()
    request = urllib.request.Request(f"http://127.0.0.1:{host.dns_port + 2}/v1/{path}", data, {"X-Consul-Token": CONSUL_TOKEN}, method=method)
    try:
        with OPENER.open(request, timeout=30) as response:
            return response.status, response.read().decode()
    except urllib.error.HTTPError as response:
        return response.code, response.read().decode()
    except OSError as error:
        return 0, str(error)


def register_service(host: Host, definition: dict[str, Any]) -> None:
    status, text = call_consul(host, "PUT", "agent/service/register", definition)
    require(status == 200, f"the registration gave status {status}: {text}")


def join_consul_host(cluster: Cluster, name: str) -> Host:
    host = cluster.join_host(name)
    token_path = host.config_path.with_name("consul.token")
    token_path.touch(0o600)
    token_path.write_text(CONSUL_TOKEN)
    host.write_config(f"consul_listen = '127.0.0.1:{host.dns_port + 2}'\nconsul_token_file = 'consul.token'\n")
    return host


def start_consul_agent(host: Host) -> None:
    host.start_agent()
    wait_until(lambda: call_consul(host, "GET", "health/service/hello")[0] == 200, 60, f"the Consul API of {host.name}")


def stop_agent(host: Host) -> None:
    host.agent.terminate()
    host.agent.wait(30)
