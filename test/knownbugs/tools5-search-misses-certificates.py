"""`log search` reports no match for the IP address in a certificate, and for the serial number of a replica's certificate.

With --control the address is also registered, and the serial number is that of the service's certificate.
"""
from operator_lib import GRANT_FLAGS, IS_CONTROL, Cluster, format_output, log_step, run_openssl, run_scenario, wait_until

ADDRESS = "10.1.0.7"


def check_search(cluster: Cluster) -> tuple[bool, str]:
    cluster.create_cluster()
    cluster.run_command("group", "set", "all", *GRANT_FLAGS, "--certify-addresses")
    cluster.run_command("root", "rotate")
    wait_until("root 1 is active", lambda: cluster.run_command("root", "activate", 1, check=False).returncode == 0)
    cluster.join_host("h1")
    address_flags = ["--address", ADDRESS + ":443"] if IS_CONTROL else []
    index = cluster.run_json("cert", "issue", "web", "--instance", "w1", "--out", "w1", "--extra-name", ADDRESS, *address_flags, machine="h1")["index"]
    log_step(format_output(run_openssl("x509", "-in", cluster.get_path("w1", "cert.pem"), "-noout", "-ext", "subjectAltName")))
    cluster.run_command("audit", "--once", *cluster.list_log_flags())
    serial = index if IS_CONTROL else cluster.run_json("log", "search", "--operation", "RenewTransport")["records"][0]["index"]
    log_step(f"entry {serial} has the type {cluster.run_json('log', 'get', serial, *cluster.list_log_flags())['type']}")

    by_address = cluster.run_command("log", "search", "--address", ADDRESS, check=False)
    by_serial = cluster.run_command("log", "search", "--serial", hex(serial), check=False)
    return by_address.returncode != 0 or by_serial.returncode != 0, (
        f"--address {ADDRESS} exits with {by_address.returncode}, and --serial {hex(serial)} with {by_serial.returncode}: {format_output(by_address, 100)}")


run_scenario(check_search)
