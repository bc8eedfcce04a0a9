"""`septet crl --allow-stale` works without a quorum, from one replica (docs/cli.md).

One replica is healthy, five are unresponsive, and one sends its reply at 10 bytes per second. Some commands time out before
they have asked the healthy one. Control: the slow replica sends nothing after its handshake.
"""
# Timing-dependent.
import concurrent.futures
import contextlib
import ctypes
import socket
import subprocess
import threading
import time

import names_lib as lib

CLONE_NEWNET = 0x40000000
SLOW_PORT, HEALTHY_PORT = 7701, 7707
COMMAND_COUNT, CONCURRENCY = 240, 24


def forward_requests(client: socket.socket, replica: socket.socket, has_handshake_ended: threading.Event) -> None:
    with contextlib.suppress(OSError):
        replica.sendall(client.recv(65536))  # ClientHello
        while data := client.recv(65536):
            has_handshake_ended.set()
            replica.sendall(data)
        replica.shutdown(socket.SHUT_RDWR)


def forward_replies(client: socket.socket, replica: socket.socket, has_handshake_ended: threading.Event) -> None:
    is_slow = client.getsockname()[1] == SLOW_PORT
    with contextlib.suppress(OSError):
        while data := replica.recv(65536):
            if not is_slow or not has_handshake_ended.is_set():
                client.sendall(data)
            elif not lib.IS_CONTROL:
                for byte in data:
                    client.sendall(bytes([byte]))
                    time.sleep(0.1)


def serve_proxy(listener: socket.socket) -> None:
    while True:
        arguments = listener.accept()[0], socket.create_connection(listener.getsockname()), threading.Event()
        for target in (forward_requests, forward_replies):
            threading.Thread(target=target, args=arguments, daemon=True).start()


def listen_in_new_namespace() -> dict[int, socket.socket]:
    """Move the calling thread to a new network namespace, and listen there on the replicas' addresses."""
    lib.require(ctypes.CDLL(None).unshare(CLONE_NEWNET) == 0, "unshare(CLONE_NEWNET) failed")
    subprocess.run(["ip", "link", "set", "lo", "up"], check=True)
    return {port: socket.create_server(("127.0.0.1", port)) for port in range(SLOW_PORT, HEALTHY_PORT + 1)}


def check_download(cluster: lib.Cluster) -> tuple[bool, str]:
    cluster.start_dev()
    reader = cluster.join_host("reader")
    cluster.run_septet("crl", config_path=reader.config_path)
    client_thread = concurrent.futures.ThreadPoolExecutor(1)
    listeners = client_thread.submit(listen_in_new_namespace).result()
    for port in (SLOW_PORT, HEALTHY_PORT):
        threading.Thread(target=serve_proxy, args=(listeners[port],), daemon=True).start()

    def run_commands() -> list[subprocess.CompletedProcess[str]]:
        with concurrent.futures.ThreadPoolExecutor(CONCURRENCY) as executor:
            return list(executor.map(lambda _: cluster.run_septet("crl", "--allow-stale", config_path=reader.config_path, check=False), range(COMMAND_COUNT)))

    errors = [result.stderr.strip() for result in client_thread.submit(run_commands).result() if result.returncode != 0]
    return bool(errors), f"{len(errors)} of {COMMAND_COUNT} commands failed with r7 reachable: {errors[:1]}"


lib.run_check(check_download)
