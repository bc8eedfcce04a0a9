"""A volume on which writes hang must not stop the files of an instance on another volume (A1, A7, Z15).

The frozen volume holds 16 instances. Control: it holds 15.
"""
import time

import connectors_lib as lib
import hosts_lib


def check(cluster: lib.Cluster) -> tuple[bool, str]:
    cluster.start_dev()
    host, frozen_count = cluster.join_host("h1"), 15 if lib.IS_CONTROL else 16
    with hosts_lib.mount_volume(cluster) as volume:
        host.write_config(lib.format_service("web", "w1", "10.0.0.1:443") + "".join(
            hosts_lib.format_instance("db", f"d{index}", f"10.0.1.{index + 1}:5432", volume / f"tls-{index}") for index in range(frozen_count)))
        host.start_agent()
        lib.wait_until_ready(host)
        crl_path = host.config_path.with_name("tls-web-w1") / "crl.pem"
        time.sleep(6)
        hosts_lib.freeze_volume(volume)
        for instance in ("first", "second"):  # The first CRL occupies a worker for each instance on the volume.
            cluster.run_septet("cert", "issue", "peer", "--instance", instance, "--out", instance)
            serial = lib.read_certificate(cluster.directory / instance / "cert.pem").serial_number
            cluster.run_septet("cert", "revoke", instance)
            time.sleep(3)
        is_delivered = hosts_lib.poll_until(
            lambda: lib.x509.load_pem_x509_crl(crl_path.read_bytes()).get_revoked_certificate_by_serial_number(serial), 40)
        is_ready = hosts_lib.is_ready(host)
    return not is_delivered, (f"with {frozen_count} instances on a frozen volume, crl.pem on another volume "
                              f"{'lists a revocation' if is_delivered else 'lacks a revocation after 43 s'}; /readyz has ready={is_ready}")


lib.run_check(check)
