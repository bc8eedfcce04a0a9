"""Usage: client.py DIRECTORY URL STOP_FILE

Requests URL over mutual TLS, with the agent's files in DIRECTORY, until STOP_FILE exists.
Prints each response and exits at the first failure.
"""

import ssl
import sys
import time
import urllib.request
from pathlib import Path


def create_context(directory):
    generation = (directory / "current").resolve()
    context = ssl.create_default_context(cafile=generation / "bundle.pem")
    context.load_cert_chain(generation / "cert.pem", generation / "key.pem")
    context.load_verify_locations(generation / "crl.pem")
    context.verify_flags |= ssl.VERIFY_CRL_CHECK_LEAF | ssl.VERIFY_X509_STRICT
    return context


directory, url, stop_file = sys.argv[1:]
while not Path(stop_file).exists():
    with urllib.request.urlopen(url, context=create_context(Path(directory))) as response:
        print(response.read().decode(), end="", flush=True)
    time.sleep(0.05)
