"""With nine members, a recovery whose three survivors lag drops committed entries without `LOSE`, padding or revocation.

Site 3 (r7 to r9) is down while h1 gets certificates. The six others then lose their data directories.
With --control r7 loses its data directory too, so two survivors remain.
"""
import signal

from known_lib import load_certificate, passes_openssl_verify
from restore_lib import DOMAIN, IS_CONTROL, Cluster, format_output, log_step, run_scenario

MEMBERS = tuple(range(1, 10))
CERTIFICATE_COUNT = 30


def create_cluster(cluster: Cluster) -> None:
    for name in ("alice", "bob", "carol"):
        cluster.run_command("key", "generate", name + ".key")
    for number in MEMBERS:
        cluster.run_command("replica", "init", "--dir", f"r{number}", "--name", f"r{number}", "--datacenter", f"site{(number + 2) // 3}",
                            "--address", f"127.0.0.1:{7700 + number}", "--listen", f"127.0.0.1:{7700 + number}",
                            "--log-listen", f"127.0.0.1:{7720 + number}", "--status-listen", f"127.0.0.1:{7760 + number}",
                            "--genesis", cluster.get_path("genesis.pem"))
    cluster.run_command("genesis", "create", "--domain", DOMAIN, "--threshold", 2, "--admin", "alice.pub", "--admin", "bob.pub",
                        "--admin", "carol.pub", *[f"r{number}/member.toml" for number in MEMBERS])
    for name in ("alice", "bob"):
        cluster.run_command("genesis", "sign", "genesis.pem", "--admin-key", name + ".key")
    for machine in ("admin", "monitor"):
        cluster.create_admin_machine(machine)
    cluster.start_replicas(MEMBERS)
    cluster.wait_until_serving(len(MEMBERS))
    cluster.run_command("group", "set", "all", "--service", "*", "--network", "10.0.0.0/8")
    cluster.run_command("token", "create", "all", "--uses", 100, "--out", "all.token")


def check_lagging_survivors(cluster: Cluster) -> tuple[bool, str]:
    def get_serial_number(directory: str) -> int:
        return int(load_certificate(cluster.get_path(directory, "cert.pem")).serial_number)

    create_cluster(cluster)
    first_host, second_host = cluster.join_host("h1"), cluster.join_host("h2")
    cluster.wait_until_serving(len(MEMBERS))
    cluster.stop_replicas(MEMBERS[6:])
    old_names, new_names = ([f"{prefix}{number}" for number in range(CERTIFICATE_COUNT)] for prefix in ("old", "new"))
    for name in old_names:
        first_host.issue_certificate(name, "billing")
    lost = MEMBERS[:7 if IS_CONTROL else 6]
    cluster.stop_replicas(MEMBERS, signal.SIGKILL)
    cluster.delete_data(lost)
    cluster.start_replicas(MEMBERS)
    cluster.wait_for_learners(len(lost), len(MEMBERS))
    log_step(f"peak log sizes: {[report.get('peak_log_size') for report in cluster.list_reports()]}")
    description = cluster.recover_cluster(member_count=len(MEMBERS))
    log_step(description)

    for number, name in enumerate(new_names):
        second_host.issue_certificate(name)
        if number % 5 == 4:  # the batch has three entries, so later certificates get indexes of the other parity
            cluster.run_command("parameters", "set", "--retention", f"{91 + number}d")
    duplicate_count = len(set(map(get_serial_number, old_names)) & set(map(get_serial_number, new_names)))
    revocation = cluster.run_command("cert", "revoke", old_names[-1], check=False)
    log_step(f"cert revoke exited with {revocation.returncode}: {format_output(revocation)}")
    valid_count = sum(passes_openssl_verify(second_host, name) for name in old_names)
    return duplicate_count > 0 or valid_count > 0, (
        f"of {CERTIFICATE_COUNT} lost certificates, {valid_count} pass openssl verify -crl_check and {duplicate_count} share a serial number "
        f"with a new one; the signed recovery {'says' if 'LOSE' in description else 'does not say'} LOSE")


run_scenario(check_lagging_survivors)
