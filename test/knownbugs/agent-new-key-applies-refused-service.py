"""The agent keeps its previous configuration if a new or changed service fails the check (docs/agent.md).

A reload refuses a service whose owner has changed to an unknown user. After a revocation and a new `host join`, the agent applies the refused
files, so the workload keeps its revoked certificate. Control: the reload refuses an unknown key instead.
"""
import signal
import time

import connectors_lib
import names_lib as lib


def check_join(cluster: lib.Cluster) -> tuple[bool, str]:
    cluster.start_dev()
    host = cluster.join_host("web")
    directory = host.config_path.with_name("tls-web-w1")
    service_path = host.config_path.with_name("services.d") / "web.toml"
    service_path.parent.mkdir()
    service = f"[[service]]\nname = 'web'\ninstance = 'w1'\naddress = '10.0.0.1:443'\n[service.files]\ndirectory = '{directory}'\n"
    service_path.write_text(service)
    host.write_config("service_directory = 'services.d'\n")
    host.start_agent()
    connectors_lib.wait_until_ready(host)
    revoked_serial = connectors_lib.read_certificate(directory).serial_number
    service_path.write_text(service + ("onwer = 'root'\n" if lib.IS_CONTROL else "owner = 'unknown-user'\n"))
    host.agent.send_signal(signal.SIGHUP)
    lib.wait_until(lambda: "cannot reload" in cluster.read_log(host.name), 30, "the refusal of the reload")
    cluster.run_septet("host", "revoke", host.name)
    connectors_lib.join_with_new_token(host).check_returncode()
    lib.wait_until(lambda: "new host key" in cluster.read_log(host.name), 30, "the restart with the new key")
    time.sleep(15)
    has_bug = connectors_lib.read_certificate(directory).serial_number == revoked_serial
    return has_bug, f"cert.pem is the revoked certificate: {has_bug}; web.svc: {lib.list_addresses('web.svc')}; the agent's problems: {connectors_lib.list_problems(host)}"


lib.run_check(check_join)
