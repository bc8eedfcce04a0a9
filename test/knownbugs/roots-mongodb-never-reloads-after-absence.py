"""The MongoDB recipe never reloads if the agent was stopped while a new root was pending. With --control the root is not rotated."""
import pathlib
import shutil
import socket
import ssl
import subprocess
import time

from cryptography import x509

from connectors_lib import get_status, read_certificate, stop_agent, wait_until_ready
from names_lib import IS_CONTROL, require, run_check, wait_until
from roots_lib import read_manual_block, wait_for_root

LIFETIME = 20
ADDRESS = ("10.1.0.7", 27018)


def get_served_certificate():
    """Return the certificate that mongod presents, or None. TLS 1.3 sends it before the client's is checked."""
    context = ssl.SSLContext(ssl.PROTOCOL_TLS_CLIENT)
    context.check_hostname, context.verify_mode = False, ssl.CERT_NONE
    try:
        with context.wrap_socket(socket.create_connection(ADDRESS, 3)) as connection:
            return x509.load_der_x509_certificate(connection.getpeercert(True))
    except OSError:
        return None


def check_reload(cluster):
    require(shutil.which("mongod"), "mongod is not on PATH")
    python_path = pathlib.Path(shutil.which("mongod")).resolve().with_name("python3")
    subprocess.run(["ip", "address", "add", ADDRESS[0], "dev", "lo"], check=True)
    directory = cluster.directory

    def read_block(name):
        return read_manual_block("servers.md", name).replace("/srv", str(directory)).replace('owner = "mongodb", ', "")
    (directory / "rotate.py").write_text(read_block("mongo-rotate"))
    (directory / "mongod.yml").write_text(read_block("mongo-config"))
    (directory / "mongo").mkdir()
    cluster.start_dev("--cert-lifetime", f"{LIFETIME}s")
    host = cluster.join_host("h1")
    host.write_config(read_block("mongo-service").replace('"python3"', f'"{python_path}"'))
    host.start_agent()
    wait_until((directory / "mongo-tls/combined.pem").exists, 30, "the first certificate")
    cluster.start_process("mongod", ["mongod", "--config", "mongod.yml", "--dbpath", "mongo", "--nounixsocket"], cwd=directory)
    first = wait_until(get_served_certificate, 60, "mongod")
    wait_until(lambda: get_served_certificate() not in (None, first), 2 * LIFETIME, "a reload of mongod")
    wait_until_ready(host)

    stop_agent(host)
    previous = get_served_certificate()
    if IS_CONTROL:
        time.sleep(LIFETIME + 3)
    else:
        cluster.run_septet("root", "rotate")
        wait_for_root(cluster, 1, "active")
    host.start_agent()
    deadline = time.monotonic() + 2 * LIFETIME
    while time.monotonic() < deadline:
        if get_served_certificate() not in (None, previous):
            return False, "mongod serves a new certificate after the agent's return"
        time.sleep(0.5)
    delivered = read_certificate(directory / "mongo-tls/cert.pem")
    require(delivered.serial_number > previous.serial_number, "the agent has delivered no new certificate")
    print(get_status(host), *[line for line in cluster.read_log("mongod").splitlines() if "validation failed" in line][-1:], sep="\n")
    return True, (f"{2 * LIFETIME} s after the agent's return mongod still serves the expired certificate {previous.serial_number}, "
                  f"and the files hold {delivered.serial_number}")


run_check(check_reload)
