"""An agent keeps its previous configuration while a file is invalid, and adopts the key of a new enrolment (docs/agent.md, docs/authorization.md).

One service file is invalid when `host join` replaces the key of a revoked host. The agent exits. Control: the file is valid.
"""
import signal
import time

import connectors_lib
import names_lib as lib


def check_agent_survives(cluster: lib.Cluster) -> tuple[bool, str]:
    cluster.start_dev()
    host = cluster.join_host("web-17")
    service_directory = host.config_path.with_name("services.d")
    service_directory.mkdir()
    host.write_config("service_directory = 'services.d'\n" + lib.format_service("web", "w1", "10.0.0.1:80"))
    host.start_agent()
    connectors_lib.wait_until_ready(host)
    (service_directory / "shop.toml").write_text("[[service]]\nname = 'shop'\ninstance = 's1'\n" + ("" if lib.IS_CONTROL else "adress = '10.0.0.1:81'\n"))
    host.agent.send_signal(signal.SIGHUP)
    lib.wait_until(lambda: "reload" in cluster.read_log(host.name), 30, "the result of the reload")
    cluster.run_septet("host", "revoke", host.name)
    lib.require(host.agent.poll() is None, "the agent has exited before the join")
    connectors_lib.join_with_new_token(host).check_returncode()
    time.sleep(10)
    print(cluster.read_log(host.name).splitlines()[-1])
    return host.agent.poll() is not None, f"after the join the agent has exit code {host.agent.poll()}, and web.svc resolves to {lib.list_addresses('web.svc', port=host.dns_port)}"


lib.run_check(check_agent_survives)
