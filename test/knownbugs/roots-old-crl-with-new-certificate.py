"""After an outage a new certificate is delivered with the CRL from before it, which expires before the next renewal.

With --control there is no outage."""
# Timing-dependent.
import collections
import concurrent.futures
import os
import signal
import socket
import time

from connectors_lib import wait_until_ready
from names_lib import DOMAIN, IS_CONTROL, format_service, require, run_check, wait_until
from roots_lib import create_tls_context

LIFETIME, OUTAGE, SERVER_COUNT = 40, 24, 8


def perform_handshake(executor, server_context, client_context):
    """Return the server's error, or None."""
    def connect_client(connection):
        with client_context.wrap_socket(connection, server_hostname=f"web.svc.{DOMAIN}") as stream:
            stream.recv(1)
    server_socket, client_socket = socket.socketpair()
    executor.submit(connect_client, client_socket)
    try:
        with server_context.wrap_socket(server_socket, server_side=True) as stream:
            stream.sendall(b"x")
    except OSError as error:
        return str(error)
    return None


def check_handshakes(cluster):
    cluster.start_dev("--cert-lifetime", f"{LIFETIME}s")
    host = cluster.join_host("h1")
    host.write_config("".join(format_service("web", f"w{index}", f"10.0.0.{index + 1}:443") for index in range(SERVER_COUNT)))
    host.start_agent()
    wait_until_ready(host)
    directories = [host.config_path.with_name(f"tls-web-w{index}") for index in range(SERVER_COUNT)]
    cluster.run_septet("root", "rotate", "--delay", "1h")
    time.sleep(3)
    first_list = (directories[0] / "crl.pem").read_bytes()
    wait_until(lambda: (directories[0] / "crl.pem").read_bytes() != first_list, LIFETIME, "a new CRL")

    if not IS_CONTROL:
        process_ids = [int((cluster.directory / "dev" / member / "pid").read_text()) for member in ("r5", "r6", "r7")]
        for process_id in process_ids:
            os.kill(process_id, signal.SIGSTOP)
        time.sleep(OUTAGE)
        for process_id in process_ids:
            os.kill(process_id, signal.SIGCONT)

    # A server loads all its files with each new certificate. The client loads them for each handshake.
    certificates, contexts, counts = {}, {}, collections.Counter()
    deadline, handshake_time = time.monotonic() + LIFETIME, time.monotonic() + 8
    with concurrent.futures.ThreadPoolExecutor(1) as executor:
        while time.monotonic() < deadline:
            for directory in directories:
                if (certificate := (directory / "cert.pem").read_bytes()) != certificates.get(directory):
                    certificates[directory], contexts[directory] = certificate, create_tls_context(directory, True)
            if time.monotonic() > handshake_time:
                handshake_time = time.monotonic() + 0.5
                client_context = create_tls_context(directories[0], False)
                counts.update(perform_handshake(executor, context, client_context) for context in contexts.values())
            time.sleep(0.05)
    print(counts)
    require(counts[None] > 0, "no handshake has succeeded")
    failure_count = sum(count for error, count in counts.items() if error and "CRL has expired" in error)
    return failure_count > 0, f'{failure_count} of {counts.total()} handshakes failed with "CRL has expired" while the cluster was serving'


run_check(check_handshakes)
