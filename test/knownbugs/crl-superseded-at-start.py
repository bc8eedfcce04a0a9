"""A Go server that starts while two replicas are partitioned accepts a revoked certificate, although a quorum is reachable.

With --control the partition begins after the revocation.
"""
# Timing-dependent.
import socket
import ssl
import subprocess
import time
from pathlib import Path

import names_lib
from loop_lib import IS_CONTROL, Cluster, HarnessError, cut_one_way, log_step, run_scenario

SERVER_PORT, START_COUNT = 8443, 10


def partition_replicas(cluster: Cluster) -> None:
    minority, majority = [cluster[1], cluster[2]], [cluster[number] for number in range(3, 8)]
    for replica in minority + majority:
        cut_one_way(replica, majority if replica in minority else minority)


def list_acceptance_times(context: ssl.SSLContext) -> list[float]:
    """Connects until the server rejects the certificate of context, and returns the time of each accepted handshake."""
    times: list[float] = []
    deadline = time.monotonic() + 30
    while time.monotonic() < deadline:
        try:
            with context.wrap_socket(socket.create_connection(("127.0.0.1", SERVER_PORT), 10)) as connection:
                if connection.recv(8) == b"accepted":
                    times.append(time.monotonic())
        except ConnectionRefusedError:
            pass
        except (ssl.SSLError, ConnectionResetError):
            return times
        time.sleep(0.02)
    raise HarnessError(f"timeout of 30 s after {len(times)} accepted handshakes, expected a rejection")


def check_revocation(cluster: Cluster) -> tuple[bool, str]:
    program = names_lib.Cluster(cluster.directory).build_go_program("crl_server.go.txt")
    cluster.start()
    directory, context = Path(cluster.directory), ssl.SSLContext(ssl.PROTOCOL_TLS_CLIENT)
    context.check_hostname = False
    context.load_verify_locations(directory / "first/bundle.pem")
    context.load_cert_chain(directory / "first/cert.pem", directory / "first/key.pem")
    if not IS_CONTROL:
        partition_replicas(cluster)
    cluster.run_checked("instance", "revoke", "web", "--instance", "first", "--timeout", "40s")
    revoked_at = time.monotonic()
    time.sleep(5)
    if IS_CONTROL:
        partition_replicas(cluster)
    time.sleep(10)
    durations = []
    for _ in range(START_COUNT):
        server = subprocess.Popen([program, cluster.host_config, f"127.0.0.1:{SERVER_PORT}"])
        cluster.processes.append(server)
        times = list_acceptance_times(context)
        server.kill()
        server.wait()
        if times:
            durations.append(times[-1] - times[0])
            log_step(f"{len(times)} handshakes were accepted from {times[0] - revoked_at:.1f} s to {times[-1] - revoked_at:.1f} s after the revocation")
    return bool(durations), f"{len(durations)} of {START_COUNT} starts accepted the revoked certificate, for up to {max(durations, default=0):.1f} s"


run_scenario(check_revocation)
