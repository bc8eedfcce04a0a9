"""A host that was stopped during a recovery that dropped an epoch link never reconnects after a second restore of the same mirror.

With --control the mirror is updated between the restores.
"""
from restore_lib import IS_CONTROL, Cluster, format_output, poll_until, run_scenario
from skips_lib import restore_mirror, rotate_key


def check_host(cluster: Cluster) -> tuple[bool, str]:
    cluster.create_cluster()
    host = cluster.join_host("h1")
    cluster.update_mirror()
    rotate_key(cluster, 7)
    host.write_config({"db": "10.0.0.1:1"})
    host.issue_certificate("lost")
    host.start_agent()
    host.stop_agent()
    for machine in ("first-admin", "second-admin"):
        restore_mirror(cluster, range(1, 7))
        cluster.create_admin_machine(machine)  # A machine that has stored the dropped link cannot run the second recovery.
        cluster.run_command("recover", "--accept-loss", "--abandon", "r7", "--timeout", "30s", machine=machine)
        cluster.wait_until_serving(6)
        if IS_CONTROL:
            cluster.update_mirror()
    host.start_agent(wait=False)
    is_resolved = poll_until(lambda: host.resolve_service("db") == ["10.0.0.1"], 40)
    result = host.run_command("cert", "issue", "web", "--instance", "after", "--out", "after", check=False)
    cluster.print_log_tail(host.name)
    return not is_resolved or result.returncode != 0, f"is_resolved={is_resolved}; cert issue exits with {result.returncode}: {format_output(result)}"


run_scenario(check_host)
