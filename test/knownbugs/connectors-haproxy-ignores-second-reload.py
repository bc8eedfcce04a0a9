"""The agent reloads a server after each renewal and each new CRL (docs/workloads.md, docs/agent.md).

HAProxy reloads after one revocation, and waits for a slow DNS answer about its backend. It ignores the signal for a second revocation
in that interval, and accepts that client. Control: the second revocation follows the first reload.
"""
import pathlib
import socket
import subprocess
import threading
import time

import dns.message
import dns.rdatatype
import dns.rrset

import connectors_lib
import names_lib as lib

DNS_DELAY = 4
HAPROXY_CONFIG = """frontend main
    mode http
    timeout client 30s
    bind 127.0.0.1:4443 ssl crt {0}/combined.pem verify required ca-file {0}/bundle.pem crl-file {0}/crl.pem
    http-request return content-type text/plain string hello
backend application
    server first backend.test.:80
"""


def serve_slow_dns(listener: socket.socket, has_query: threading.Event) -> None:
    while True:
        data, address = listener.recvfrom(4096)
        if not has_query.is_set():
            has_query.set()
            time.sleep(DNS_DELAY)
        query = dns.message.from_wire(data)
        response = dns.message.make_response(query, recursion_available=True)
        if query.question[0].rdtype == dns.rdatatype.A:
            response.answer.append(dns.rrset.from_text(query.question[0].name, 60, "IN", "A", "127.0.0.1"))
        listener.sendto(response.to_wire(), address)


def is_accepted(directory: pathlib.Path) -> bool:
    result = subprocess.run(["curl", "-sk", "--noproxy", "*", "--max-time", "5", "--cert", directory / "cert.pem", "--key", directory / "key.pem", "https://127.0.0.1:4443/"], capture_output=True)
    return result.stdout == b"hello"


def check_reload(cluster: lib.Cluster) -> tuple[bool, str]:
    cluster.start_dev()
    host = cluster.join_host("proxy")
    directory = host.config_path.parent
    host.write_config(lib.format_service("haproxy", "h1", "10.0.0.1:4443", "extra = ['combined.pem']\nreload_signal = 'USR2'\npid_file = 'haproxy.pid'"))
    host.start_agent()
    for instance in ("earlier", "revoked", "valid"):
        cluster.run_septet("cert", "issue", "frontend", "--instance", instance, "--out", instance)
    connectors_lib.wait_until_ready(host)
    time.sleep(2)

    listener, has_query = socket.socket(socket.AF_INET, socket.SOCK_DGRAM), threading.Event()
    listener.bind(("127.0.0.1", 53))
    threading.Thread(target=serve_slow_dns, args=(listener, has_query), daemon=True).start()
    (directory / "resolv.conf").write_text("nameserver 127.0.0.1\n")
    (directory / "haproxy.cfg").write_text(HAPROXY_CONFIG.format(directory / "tls-haproxy-h1"))
    # Only HAProxy's own mount namespace has that resolv.conf.
    cluster.start_process("haproxy", ["unshare", "--mount", "sh", "-c", "mount --bind resolv.conf /etc/resolv.conf && exec haproxy -W -p haproxy.pid -f haproxy.cfg"], cwd=directory)
    lib.require(has_query.wait(20), f"HAProxy has sent no DNS query: {cluster.read_log('haproxy')}")
    lib.wait_until(lambda: is_accepted(cluster.directory / "revoked"), 30, "HAProxy")
    has_query.clear()
    cluster.run_septet("instance", "revoke", "frontend", "--instance", "earlier")
    lib.require(has_query.wait(20), "HAProxy has not reloaded after the first revocation")
    if lib.IS_CONTROL:
        time.sleep(2 * DNS_DELAY)
    cluster.run_septet("instance", "revoke", "frontend", "--instance", "revoked")
    time.sleep(30)
    lib.require(is_accepted(cluster.directory / "valid"), f"HAProxy refuses a valid client: {cluster.read_log('haproxy')}")
    has_bug = is_accepted(cluster.directory / "revoked")
    return has_bug, f"30 s after the revocation HAProxy accepts the client: {has_bug}; the agent's problems: {connectors_lib.list_problems(host)}"


lib.run_check(check_reload)
