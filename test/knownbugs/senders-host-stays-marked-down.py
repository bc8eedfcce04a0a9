"""A host is marked down, and returns with a Go program in place of its agent. `_down` must stop listing the host.

With --control the agent returns.
"""
from restore_lib import IS_CONTROL, Cluster, HarnessError, format_output, poll_until, run_scenario, wait_until
from senders_lib import build_probe, start_observer, start_probe

CERTIFICATE_LIFETIME = 30
EXIT_NOT_FOUND = 5


def is_marked_down(cluster: Cluster) -> bool:
    result = cluster.run_command("name", "lookup", "_down", check=False)
    if result.returncode not in (0, EXIT_NOT_FOUND):
        raise HarnessError(f"name lookup _down exited with {result.returncode}: {format_output(result)}")
    return "h1" in result.stdout.split()


def check_down_mark(cluster: Cluster) -> tuple[bool, str]:
    build_probe(cluster)
    cluster.create_cluster("--cert-lifetime", f"{CERTIFICATE_LIFETIME}s")
    host, observer = cluster.join_host("h1"), start_observer(cluster)
    host.write_config({"web": "10.0.0.1:80"})
    host.start_agent()
    host.stop_agent()
    wait_until("h1 is marked down", lambda: is_marked_down(cluster), interval=1)
    if IS_CONTROL:
        host.start_agent()
    else:
        start_probe(host, "program")
    wait_until("web has both addresses", lambda: observer.resolve_service("web") == ["10.0.0.1", "10.0.0.9"])
    timeout = 3 * CERTIFICATE_LIFETIME
    is_cleared = poll_until(lambda: not is_marked_down(cluster), timeout, interval=1)
    return not is_cleared, f"h1 has left _down within {timeout} s of its return: {is_cleared}; web resolves to {observer.resolve_service('web')}"


run_scenario(check_down_mark)
