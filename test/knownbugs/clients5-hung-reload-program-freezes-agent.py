"""The hung volume of one instance's reload program must not stop the agent's DNS, /livez or another instance.

Control: the same script on the same hung volume, as the argument of sh. The volume is a FUSE mount without a server.
"""
import datetime
import os
import time

import connectors_lib
import hosts_lib as lib
import names_lib

OBSERVATION_SECONDS = 60


def check(cluster: names_lib.Cluster) -> tuple[bool, str]:
    cluster.start_dev("--cert-lifetime", "30s")
    host = cluster.join_host("h1")
    volume = host.config_path.with_name("volume")
    volume.mkdir()
    script = volume / "reload"
    script.write_text("#!/bin/sh\n")
    script.chmod(0o755)
    command = ["sh", str(script)] if lib.IS_CONTROL else [str(script)]
    host.write_config(f"[[service]]\nname = 'archive'\ninstance = 'a1'\nfiles = {{directory = 'archive', reload_command = {command}}}\n"
                      "[[service]]\nname = 'web'\ninstance = 'w1'\naddress = '10.0.0.1:80'\nfiles = {directory = 'web'}\n")
    lib.start_ready_agent(host)
    other_host = cluster.join_host("h2")
    other_host.write_config(lib.format_service("web", "w2", "10.0.0.2:80"))
    lib.start_ready_agent(other_host)
    lib.wait_for_addresses("web.svc", ["10.0.0.1", "10.0.0.2"])
    descriptor = lib.mount_hung_volume(volume)
    started_at = answered_at = time.monotonic()
    while time.monotonic() - started_at < OBSERVATION_SECONDS:
        if lib.query_dns("web.svc", port=host.dns_port, timeout=1, use_tcp=True) is not None:
            answered_at = time.monotonic()
        time.sleep(0.002)
    silent_seconds = time.monotonic() - answered_at
    has_status = bool(lib.get_agent_status(host))
    is_expired = connectors_lib.read_certificate(host.config_path.with_name("web") / "cert.pem").not_valid_after < datetime.datetime.utcnow()
    addresses = lib.list_addresses("web.svc")
    lib.require(host.agent.poll() is None, "the agent has exited")
    os.close(descriptor)
    lib.wait_until(lambda: lib.query_dns("web.svc", port=host.dns_port), 30, "a DNS response after the end of the hang")
    return silent_seconds > 10 or is_expired, (f"DNS has been silent for {silent_seconds:.0f} s; the status listener answers: {has_status}; "
                                               f"web/w1 has expired: {is_expired}; web resolves to {addresses}")


lib.run_check(check)
