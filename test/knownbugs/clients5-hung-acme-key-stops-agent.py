"""The hung volume of one instance's ACME key_file must not block a reload or a start for the other instances.

Control: the hung volume has only that instance's files. It is a FUSE mount without a server.
"""
import os
import signal

import connectors_lib
import files_lib
import hosts_lib as lib
import names_lib

TIMEOUT_SECONDS = 40


def check(cluster: names_lib.Cluster) -> tuple[bool, str]:
    cluster.start_dev()
    host = cluster.join_host("h1")
    volume = host.config_path.with_name("volume")
    volume.mkdir()
    key_path = (volume.parent if lib.IS_CONTROL else volume) / "wiki.key"
    connectors_lib.write_binding_key(key_path)
    wiki = (f"acme_listen = '{connectors_lib.ACME_ADDRESS}'\n[[service]]\nname = 'wiki'\ninstance = 'w1'\n"
            f"files = {{directory = 'volume/tls'}}\nacme = {{key_file = '{key_path}'}}\n")
    host.write_config(wiki + lib.format_service("web", "w1", "10.0.0.1:80"))
    lib.start_ready_agent(host)
    lib.wait_for_addresses("web.svc", ["10.0.0.1"])
    descriptor = lib.mount_hung_volume(volume)

    host.write_config(wiki + lib.format_service("web", "w1", "10.0.0.2:80"))
    host.agent.send_signal(signal.SIGHUP)
    is_reloaded = files_lib.poll_until(lambda: lib.list_addresses("web.svc") == ["10.0.0.2"], TIMEOUT_SECONDS)
    is_ready = lib.get_agent_status(host).get("ready")

    lib.stop_agent(host, signal.SIGKILL)
    host.write_config(wiki + lib.format_service("web", "w1", "10.0.0.3:80"))
    host.start_agent()
    is_started = files_lib.poll_until(lambda: lib.list_addresses("web.svc") == ["10.0.0.3"] and lib.get_agent_status(host), TIMEOUT_SECONDS)
    os.close(descriptor)
    lib.wait_for_addresses("web.svc", ["10.0.0.3"])
    return not (is_reloaded and is_started), (f"within {TIMEOUT_SECONDS} s, a reload moves web/w1: {is_reloaded} (the agent is ready: {is_ready}); "
                                              f"a restart serves it and /readyz: {is_started}")


lib.run_check(check)
