"""While a certificate that the server asks for is still being issued, a failure withdraws no endpoint (docs/agent.md).

The agent is paused until its certificate has expired, as on a suspended machine, but for less time than marks a host down.
Control: the agent is stopped and started instead.
"""
# Timing-dependent.
import signal
import ssl
import time

import connectors_lib as lib

LIFETIME, PAUSE_DURATION = 15, 14


def check_endpoint(cluster: lib.Cluster) -> tuple[bool, str]:
    cluster.start_dev("--cert-lifetime", f"{LIFETIME}s")
    host = cluster.join_host("h1")
    host.write_config(lib.format_service("web", "other", "10.0.0.9:443") + lib.format_service(
        "web", "w1", "10.0.0.1:443", "[service.health]\nhttp = 'https://127.0.0.1:7999/'\nfailure_threshold = 1\n"))
    host.start_agent()
    directory = host.config_path.with_name("tls-web-w1")
    lib.wait_until((directory / "key.pem").exists, 30, "the first certificate")
    context = ssl.SSLContext(ssl.PROTOCOL_TLS_SERVER)
    context.verify_mode = ssl.CERT_REQUIRED
    context.load_verify_locations(directory / "bundle.pem")
    context.load_cert_chain(directory / "cert.pem", directory / "key.pem")
    lib.start_http_server(7999, {"/": (200, {})}, context)
    lib.wait_until(lambda: lib.list_addresses("web.svc") == ["10.0.0.1", "10.0.0.9"], 30, "both endpoints")
    log_length = len(cluster.read_log("h1"))
    if lib.IS_CONTROL:
        lib.stop_agent(host)
        time.sleep(PAUSE_DURATION)
        host.start_agent()
    else:
        host.agent.send_signal(signal.SIGSTOP)
        time.sleep(PAUSE_DURATION)
        host.agent.send_signal(signal.SIGCONT)
    resumed_at, absence_times = time.monotonic(), []
    while (elapsed := time.monotonic() - resumed_at) < 10:
        if lib.list_addresses("web.svc") == ["10.0.0.9"]:
            absence_times.append(round(elapsed, 1))
        time.sleep(0.1)
    log = cluster.read_log("h1")[log_length:]
    print(log)
    return "withdrawing the endpoint" in log, f"the agent withdrew w1 {log.count('withdrawing the endpoint')} times; DNS lacked only w1 during {absence_times[:1] + absence_times[-1:]} s"


lib.run_check(check_endpoint)
