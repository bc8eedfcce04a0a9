"""A reload that replaces the extra name wiki.localhost with the alias wiki must replace the certificate.

Control: the extra name is docs.localhost.
"""
import pathlib

from cryptography import x509

import files_lib
import hosts_lib as lib
import names_lib


def list_further_names(directory: pathlib.Path) -> list[str]:
    extension = files_lib.read_certificates(directory / "cert.pem")[0].extensions.get_extension_for_class(x509.SubjectAlternativeName)
    return extension.value.get_values_for_type(x509.DNSName)[2:]


def check(cluster: names_lib.Cluster) -> tuple[bool, str]:
    cluster.start_dev("--rsa-issuer")
    host = cluster.join_host("h1")
    cluster.run_septet("group", "set", "test", "--service", "*", "--service", "@wiki", "--network", "10.0.0.0/8", "--issuer", "frost,rsa", "--dns-suffix", "localhost")
    service = "[[service]]\nname = 'web'\ninstance = 'w1'\naddress = '10.0.0.1:443'\nissuer = 'rsa'\nfiles = {directory = 'tls'}\n"
    host.write_config(f"{service}extra_names = ['{'docs' if lib.IS_CONTROL else 'wiki'}.localhost']\n")
    lib.start_ready_agent(host)
    lib.reload_agent(host, f"{service}aliases = ['wiki']\n")
    lib.wait_for_addresses("wiki", ["10.0.0.1"])
    directory = host.config_path.with_name("tls")
    is_replaced = files_lib.poll_until(lambda: list_further_names(directory) == [f"wiki.{lib.DOMAIN}"], 20)
    return not is_replaced, f"wiki.{lib.DOMAIN} resolves; cert.pem has the further names {list_further_names(directory)}; the agent is ready: {lib.get_agent_status(host).get('ready')}"


lib.run_check(check)
