"""The manual's Client.java rejects the new root during a rotation. With --control the manual's client.py makes the requests."""
import socket
import threading
import time

from connectors_lib import wait_until_ready
from names_lib import DOMAIN, IS_CONTROL, format_service, require, run_check, wait_until
from roots_lib import create_tls_context, wait_for_root

LIFETIME = 30
SERVER_NAME, PORT = f"shop.svc.{DOMAIN}", 8443


def serve_requests(listener, directory):
    while True:
        try:
            with listener.accept()[0] as connection, create_tls_context(directory, True).wrap_socket(connection, server_side=True) as stream:
                stream.recv(4096)
                stream.sendall(b"HTTP/1.1 200 OK\r\nConnection: close\r\nContent-Length: 6\r\n\r\nhello\n")
        except OSError as error:
            print(f"server: {error}")


def check_client(cluster):
    cluster.start_dev("--cert-lifetime", f"{LIFETIME}s")
    host = cluster.join_host("h1")
    host.write_config(format_service("shop", "s1", "10.0.0.1:8443") + format_service("frontend", "f1", "10.0.0.2:8443"))
    host.start_agent()
    wait_until_ready(host)
    hosts_path = cluster.directory / "hosts"
    hosts_path.write_text(f"127.0.0.1 localhost {SERVER_NAME}\n")
    require(cluster.start_process("mount", ["mount", "--bind", hosts_path, "/etc/hosts"]).wait() == 0, "cannot mount /etc/hosts")
    listener = socket.create_server(("127.0.0.1", PORT))
    threading.Thread(target=serve_requests, args=(listener, host.config_path.with_name("tls-shop-s1")), daemon=True).start()
    command = ["/usr/bin/python3", "test/workloads/testdata/client.py"] if IS_CONTROL else ["java", "test/workloads/testdata/Client.java"]
    arguments = [host.config_path.with_name("tls-frontend-f1"), f"https://{SERVER_NAME}:{PORT}/", cluster.directory / "stop"]
    client = cluster.start_process("client", ["env", "no_proxy=*", *command, *arguments])
    wait_until(lambda: "hello" in cluster.read_log("client"), 60, "the first response")

    cluster.run_septet("root", "rotate")
    wait_for_root(cluster, 1, "active")
    require(client.poll() is None or "PKIX" in cluster.read_log("client"), f"the client has exited: {cluster.read_log('client')[-500:]}")
    deadline = time.monotonic() + LIFETIME
    while client.poll() is None and time.monotonic() < deadline:
        time.sleep(0.2)
    output = cluster.read_log("client")
    if client.poll() is None:
        return False, f"{output.count('hello')} requests have succeeded across the rotation"
    require("PKIX" in output, f"the client has exited for another cause: {output[-500:]}")
    return True, f"after {output.count('hello')} requests: " + next(line for line in output.splitlines() if "PKIX" in line)


run_check(check_client)
