"""`septet crl --allow-stale` takes one replica's list (docs/cli.md).

All replicas are healthy, and the CRL has 1000 entries. The link has 96 kbit/s and a round-trip time of 600 ms. The client hedges during
its first handshake, several replicas send the list, and the command times out. Control: only one replica is reachable over the same link.
"""
# Timing-dependent.
import concurrent.futures
import contextlib
import ctypes
import queue
import socket
import subprocess
import threading
import time

import connectors_lib
import names_lib as lib

CLONE_NEWNET = 0x40000000
REPLICA_PORTS = range(7701, 7708)
BYTES_PER_SECOND = 12000
ROUND_TRIP_SECONDS = 0.6
# Its single worker is the FIFO queue that all connections share.
downlink = concurrent.futures.ThreadPoolExecutor(1)


def deliver_segments(segments: queue.Queue[tuple[float, bytes]], destination: socket.socket) -> None:
    with contextlib.suppress(OSError):
        while True:
            delivery_time, data = segments.get()
            time.sleep(max(0, delivery_time - time.monotonic()))
            if not data:
                return destination.shutdown(socket.SHUT_RDWR)
            destination.sendall(data)


def forward_stream(source: socket.socket, destination: socket.socket, is_limited: bool, is_closed: threading.Event) -> None:
    segments: queue.Queue[tuple[float, bytes]] = queue.Queue()
    threading.Thread(target=deliver_segments, args=(segments, destination), daemon=True).start()
    time.sleep(ROUND_TRIP_SECONDS)  # the TCP handshake
    with contextlib.suppress(OSError):
        while (data := source.recv(1400)) and not is_closed.is_set():
            if is_limited:
                downlink.submit(time.sleep, len(data) / BYTES_PER_SECOND).result()
            segments.put((time.monotonic() + ROUND_TRIP_SECONDS / 2, data))
    is_closed.set()
    segments.put((0, b""))


def serve_proxy(listener: socket.socket) -> None:
    while True:
        client, _ = listener.accept()
        replica = socket.create_connection(listener.getsockname())
        is_closed = threading.Event()
        for arguments in ((client, replica, False, is_closed), (replica, client, True, is_closed)):
            threading.Thread(target=forward_stream, args=arguments, daemon=True).start()


def listen_in_new_namespace() -> list[socket.socket]:
    """Move the calling thread to a new network namespace, and listen there on the replicas' addresses."""
    lib.require(ctypes.CDLL(None).unshare(CLONE_NEWNET) == 0, "unshare(CLONE_NEWNET) failed")
    subprocess.run(["ip", "link", "set", "lo", "up"], check=True)
    return [socket.create_server(("127.0.0.1", port)) for port in (REPLICA_PORTS[:1] if lib.IS_CONTROL else REPLICA_PORTS)]


def check_download(cluster: lib.Cluster) -> tuple[bool, str]:
    cluster.start_dev()
    revoked_host, reader = cluster.join_host("revoked"), cluster.join_host("reader")
    revoked_host.write_config("".join(f"[[service]]\nname = 'web'\ninstance = 'i{index}'\nfiles = {{directory = 'tls-{index}'}}\n" for index in range(1000)))
    revoked_host.start_agent()
    connectors_lib.wait_until_ready(revoked_host)
    revoked_host.agent.kill()
    cluster.run_septet("host", "revoke", revoked_host.name)
    time.sleep(3)

    client_thread = concurrent.futures.ThreadPoolExecutor(1)
    for listener in client_thread.submit(listen_in_new_namespace).result():
        threading.Thread(target=serve_proxy, args=(listener,), daemon=True).start()
    results = []
    for _ in range(3):
        start_time = time.monotonic()
        result = client_thread.submit(cluster.run_septet, "crl", "--allow-stale", config_path=reader.config_path, check=False).result()
        results.append((result.returncode, round(time.monotonic() - start_time, 1)))
        print(result.stderr, end="")
        time.sleep(2)
    return any(exit_code != 0 for exit_code, _ in results), f"exit codes and seconds: {results}"


lib.run_check(check_download)
