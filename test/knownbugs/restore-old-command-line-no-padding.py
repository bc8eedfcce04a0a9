"""Under state version 3, a recovery that the command line of release 17dd522 creates leaves lost certificates valid.

The cluster has completed steps 1 to 4 of the upgrade. With --control the new command line creates the recovery.
"""
import restore_lib
from known_lib import load_certificate, passes_openssl_verify
from restore_lib import IS_CONTROL, PROGRAM, Cluster, format_output, log_step, run_scenario

restore_lib.PREVIOUS_RELEASE = "17dd522"
CERTIFICATE_COUNT = 30


def check_previous_command_line(cluster: Cluster) -> tuple[bool, str]:
    def get_serial_number(directory: str) -> int:
        return int(load_certificate(cluster.get_path(directory, "cert.pem")).serial_number)

    previous_program = cluster.build_previous_release()
    cluster.create_cluster(program=previous_program)
    cluster.upgrade_replicas()
    cluster.run_command("parameters", "set", "--state-version", 3)
    first_host, second_host = cluster.join_host("h1"), cluster.join_host("h2")
    cluster.update_mirror()
    old_names, new_names = ([f"{prefix}{number}" for number in range(CERTIFICATE_COUNT)] for prefix in ("old", "new"))
    for name in old_names:
        first_host.issue_certificate(name, "billing")
    cluster.restore_replicas()

    result = cluster.run_command("recover", "--accept-loss", "--receipt", old_names[0] + "/receipt.tlog-proof", "--timeout", "20s",
                                 program=PROGRAM if IS_CONTROL else previous_program, check=False)
    log_step(format_output(result))
    if result.returncode != 0:
        if IS_CONTROL:
            raise restore_lib.HarnessError(f"recover exited with {result.returncode}")
        return False, "the recovery of the previous command line is refused"
    cluster.wait_until_serving()
    for number, name in enumerate(new_names):
        second_host.issue_certificate(name)
        if number % 5 == 4:  # the batch has three entries, so later certificates get indexes of the other parity
            cluster.run_command("parameters", "set", "--retention", f"{91 + number}d")
    duplicate_count = len(set(map(get_serial_number, old_names)) & set(map(get_serial_number, new_names)))
    valid_count = sum(passes_openssl_verify(second_host, name) for name in old_names)
    return duplicate_count > 0 or valid_count > 0, (
        f"of {CERTIFICATE_COUNT} lost certificates, {valid_count} pass openssl verify -crl_check and {duplicate_count} share a serial number with a new one")


run_scenario(check_previous_command_line)
