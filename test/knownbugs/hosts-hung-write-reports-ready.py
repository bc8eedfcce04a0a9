"""The agent must be unready while it cannot write an instance's files (A5, A13).

The volume of the only instance is frozen, and a peer's certificate is revoked. Control: the volume is not frozen.
"""
import connectors_lib as lib
import hosts_lib

TIMEOUT = 60


def check(cluster: lib.Cluster) -> tuple[bool, str]:
    cluster.start_dev()
    host = cluster.join_host("h1")
    with hosts_lib.mount_volume(cluster) as volume:
        host.write_config(hosts_lib.format_instance("db", "d1", "10.0.0.1:5432", volume / "tls"))
        host.start_agent()
        lib.wait_until_ready(host)
        if not lib.IS_CONTROL:
            hosts_lib.freeze_volume(volume)
        cluster.run_septet("cert", "issue", "peer", "--instance", "p1", "--out", "p1")
        serial = lib.read_certificate(cluster.directory / "p1/cert.pem").serial_number
        cluster.run_septet("cert", "revoke", "p1")

        def is_delivered() -> bool:
            return lib.x509.load_pem_x509_crl((volume / "tls/crl.pem").read_bytes()).get_revoked_certificate_by_serial_number(serial) is not None
        if hosts_lib.poll_until(lambda: is_delivered() or not hosts_lib.is_ready(host), TIMEOUT):
            return False, f"crl.pem has the revocation: {is_delivered()}; ready: {hosts_lib.is_ready(host)}"
        return True, f"crl.pem lacks a revocation after {TIMEOUT} s, and /readyz was 200 throughout, with {lib.get_status(host)['revocation_list']}"


lib.run_check(check)
