"""An HTTPS health check must present the instance's certificate with its chain, when the RSA root is under a company's CA.

The server requires a client certificate below the company's root. Control: the RSA root is self-signed, and the server trusts that.
"""
import json
import ssl
import subprocess

import connectors_lib as lib
import files_lib
import names_lib

PORT = 8443


def run_openssl(cluster: names_lib.Cluster, *arguments: str) -> None:
    subprocess.run(["openssl", *arguments], cwd=cluster.directory, check=True, capture_output=True)


def create_rsa_root(cluster: names_lib.Cluster) -> None:
    cluster.run_septet("group", "set", "test", "--service", "*", "--network", "10.0.0.0/8", "--issuer", "frost,rsa")
    cluster.run_septet("rsa", "prepare", "plan.json")
    cluster.run_septet("rsa", "deal", "plan.json", "--out", "dealing")
    cluster.run_septet("rsa", "add", "dealing")
    run_openssl(cluster, "req", "-x509", "-newkey", "rsa:2048", "-nodes", "-keyout", "company.key", "-out", "company.pem", "-subj", "/CN=Company root",
                "-addext", "keyUsage=keyCertSign,cRLSign")
    run_openssl(cluster, "x509", "-req", "-in", "dealing/request.csr", "-CA", "company.pem", "-CAkey", "company.key", "-copy_extensions", "copy", "-out", "signed.pem")
    cluster.run_septet("rsa", "certify", "dealing", *([] if lib.IS_CONTROL else ["--chain", "signed.pem", "--chain", "company.pem"]))
    lib.wait_until(lambda: "active" in cluster.run_septet("rsa", "list").stdout, 60, "an active RSA root")


def check(cluster: names_lib.Cluster) -> tuple[bool, str]:
    cluster.start_dev()
    host = cluster.join_host("h1")
    create_rsa_root(cluster)
    url, directory = f"https://127.0.0.1:{PORT}/health", host.config_path.with_name("tls")
    host.write_config("[[service]]\nname = 'shop'\ninstance = 's1'\naddress = '10.0.0.1:8443'\nissuer = 'rsa'\nfiles = {directory = 'tls'}\n"
                      f"health = {{http = '{url}', interval = '1s'}}\n")
    host.start_agent()
    lib.wait_until_ready(host)
    context = ssl.create_default_context(ssl.Purpose.CLIENT_AUTH, cafile=directory / "bundle.pem" if lib.IS_CONTROL else cluster.directory / "company.pem")
    context.load_cert_chain(directory / "cert.pem", directory / "key.pem")
    context.verify_mode = ssl.CERT_REQUIRED
    lib.start_http_server(PORT, {"/health": (200, {})}, context)
    result = subprocess.run(["curl", "-fsSk", "--noproxy", "*", "--cert", directory / "cert.pem", "--key", directory / "key.pem", url], capture_output=True, text=True)
    lib.require(result.returncode == 0, f"curl with the instance's files has failed: {result.stderr}")
    lib.stop_agent(host)  # The status keeps the first error, which precedes the server's start.
    host.start_agent()
    lib.wait_until_ready(host)
    is_member = files_lib.poll_until(lambda: lib.list_addresses("shop.svc") == ["10.0.0.1"], 15)
    withdrawn = json.dumps(lib.get_status(host)["instances"][0].get("withdrawn"))
    return not is_member, f"curl gets 200; the endpoint joins within 15 s: {is_member}; withdrawn: {withdrawn}"


lib.run_check(check)
