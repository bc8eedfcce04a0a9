"""A reload that passes directories from one instance to another overwrites a certificate before its instance has read it.

Without a quorum, a reload moves each of 100 instances to the directory of the instance before it.
Control: each moves to an unused directory.
"""
# Timing-dependent.
import time

from cryptography import x509

from files_lib import IS_CONTROL, create_host, format_service, read_certificates, reload_agent, require, run_check, start_ready_agent
from names_lib import Cluster

INSTANCE_COUNT = 100


def format_services(directories: list[str]) -> str:
    return "".join(format_service(directory, instance=f"w{index}") for index, directory in enumerate(directories))


def check_certificates(cluster: Cluster) -> tuple[bool, str]:
    host = create_host(cluster)

    def read_certificate(directory: str) -> x509.Certificate | None:
        path = host.config_path.parent / directory / "cert.pem"
        return read_certificates(path)[0] if path.exists() else None

    directories = [f"tls{index}" for index in range(INSTANCE_COUNT)]
    start_ready_agent(host, format_services(directories))
    expected = [read_certificate(directory) for directory in directories]
    for member in ("r5", "r6", "r7"):
        cluster.stop_replica(member)
    moved = [f"new-{directory}" for directory in directories] if IS_CONTROL else directories[-1:] + directories[:-1]
    require(reload_agent(host, format_services(moved)), "the agent has refused the reload")
    time.sleep(15)
    actual = [read_certificate(directory) for directory in moved]
    problems = [f"{moved[index]} of w{index} holds that of w{expected.index(certificate)}" if certificate else f"{moved[index]} is empty"
                for index, certificate in enumerate(actual) if certificate != expected[index]]
    lost_count = sum(certificate not in actual for certificate in expected)
    return bool(problems), f"15 s after the reload, {lost_count} of {INSTANCE_COUNT} valid certificates are in no instance's files: {problems[:3]}"


run_check(check_certificates)
