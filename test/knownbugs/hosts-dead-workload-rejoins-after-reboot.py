"""An endpoint with a health check must join its service only after a success (A11).

A host and its workload die, and the cluster withdraws the endpoint. The agent returns, but the workload accepts connections
without answering, so each probe times out. The check has the default settings.
Control: the workload dies first, so the agent withdraws the endpoint before it dies too.
"""
import http.server
import socket
import threading
import time

import connectors_lib as lib

HEALTH_PORT = 8080


def check(cluster: lib.Cluster) -> tuple[bool, str]:
    cluster.start_dev()
    host, other_host = cluster.join_host("h1"), cluster.join_host("h2")
    host.write_config(lib.format_service("web", "w1", "10.0.0.1:443", f"[service.health]\nhttp = 'http://127.0.0.1:{HEALTH_PORT}/'"))
    other_host.write_config(lib.format_service("web", "w2", "10.0.0.2:443"))
    server = http.server.HTTPServer(("127.0.0.1", HEALTH_PORT), http.server.SimpleHTTPRequestHandler)
    threading.Thread(target=server.serve_forever, daemon=True).start()
    host.start_agent()
    other_host.start_agent()
    lib.wait_until(lambda: lib.list_addresses("web.svc") == ["10.0.0.1", "10.0.0.2"], 30, "both endpoints")
    if not lib.IS_CONTROL:
        host.agent.kill()
    server.shutdown()
    server.server_close()
    lib.wait_until(lambda: lib.list_addresses("web.svc") == ["10.0.0.2"], 90, "the withdrawal of the endpoint")
    host.agent.kill()
    host.agent.wait()

    listener = socket.create_server(("127.0.0.1", HEALTH_PORT))
    host.start_agent()
    started_at, presence_times = time.monotonic(), []
    while (elapsed := time.monotonic() - started_at) < 16:
        if "10.0.0.1" in (lib.list_addresses("web.svc") or []):
            presence_times.append(elapsed)
        time.sleep(0.1)
    listener.close()
    print(cluster.read_log("h1"))
    if presence_times:
        return True, f"without a successful probe, the endpoint was in web.svc from {presence_times[0]:.1f} s to {presence_times[-1]:.1f} s after the start"
    return False, "the endpoint did not rejoin web.svc without a successful probe"


lib.run_check(check)
