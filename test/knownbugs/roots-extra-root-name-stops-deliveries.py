"""An extra root with a character above U+FFFF in its subject stops every delivery that has a truststore.p12.

With --control the subject has another character."""
import subprocess
import time

from connectors_lib import get_status, read_certificate, wait_until_ready
from names_lib import IS_CONTROL, format_service, run_check

LIFETIME = 15
# Two spellings of one Japanese family name.
ORGANIZATION = "\u5409\u7530" if IS_CONTROL else "\U00020BB7\u7530"


def check_delivery(cluster):
    cluster.start_dev("--cert-lifetime", f"{LIFETIME}s")
    host = cluster.join_host("h1")
    host.write_config(format_service("web", "w1", "10.0.0.1:443", "extra = ['truststore.p12']"))
    host.start_agent()
    wait_until_ready(host)
    subprocess.run(["openssl", "req", "-x509", "-newkey", "rsa:2048", "-nodes", "-keyout", "legacy.key", "-out", "legacy.pem", "-utf8",
                    "-subj", f"/O={ORGANIZATION}/CN=Legacy Root".encode()], cwd=cluster.directory, capture_output=True, check=True)
    result = cluster.run_septet("root", "add", "legacy", "--cert", "legacy.pem", "--no-crl", check=False)
    if result.returncode == 2 and not IS_CONTROL:
        return False, f"the root is refused: {result.stderr.strip()}"
    result.check_returncode()
    time.sleep(2)
    path = host.config_path.with_name("tls-web-w1") / "cert.pem"
    serial_number, deadline = read_certificate(path).serial_number, time.monotonic() + 2 * LIFETIME
    while time.monotonic() < deadline:
        if read_certificate(path).serial_number != serial_number:
            return False, "the agent has delivered a new certificate"
        time.sleep(0.5)
    return True, f"cert.pem has expired and is not replaced: {get_status(host)['problems']}"


run_check(check_delivery)
