"""After a loss of 160,000 certificates and another of 30,000, the CRL exceeds what the Workload API carries, and the agent is unready.

With --control the smaller loss comes first.
"""
import time

from cryptography import x509
from cryptography.hazmat.primitives.serialization import Encoding

from restore_lib import IS_CONTROL, PROGRAM, Cluster, poll_until, read_file, run_scenario, wait_until


def check_crl_size(cluster: Cluster) -> tuple[bool, str]:
    cluster.create_cluster()
    host = cluster.join_host("h1")
    host.write_config({"web": "10.0.0.1:1"})
    config = read_file(host.get_path("septet.toml")).decode()
    with open(host.get_path("septet.toml"), "w") as file:
        file.write(config.replace("[agent]\n", f'[agent]\nworkload_socket = "{cluster.get_path("workload.sock")}"\n'))
    host.start_agent()
    for certificate_count in sorted((30_000, 160_000), reverse=not IS_CONTROL):
        mirror_directory = f"mirror{certificate_count}"
        cluster.update_mirror(mirror_directory)
        cluster.run_command("storm", "--instances", certificate_count, "--hosts", 100, program=PROGRAM + "-fleet")
        time.sleep(2)  # A replica saves its head and its size mark once a second.
        cluster.restore_replicas(mirror_directory)
        cluster.recover_cluster("--accept-loss")
    crl = x509.load_pem_x509_crl(host.run_command("crl", "--timeout", "30s").stdout.encode())
    wait_until("the agent has the CRL", lambda: len(x509.load_pem_x509_crl(read_file(host.get_path("web", "crl.pem")))) == len(crl))
    is_ready = poll_until(host.is_ready, 10)
    return not is_ready, f"the CRL has {len(crl)} entries in {len(crl.public_bytes(Encoding.DER))} bytes; /readyz gives {str(host.get_readiness())[:200]}"


run_scenario(check_crl_size)
