"""An agent with 40 instances and 20 operations per minute reboots within a second. None of its endpoints may leave DNS.

With --control the agent restarts with the same sender ID.
"""
from restore_lib import IS_CONTROL, Cluster, poll_until, run_scenario, wait_until
from senders_lib import restart_agent, start_observer

SERVICES = [f"web{number}" for number in range(40)]


def check_live_endpoints(cluster: Cluster) -> tuple[bool, str]:
    cluster.create_cluster()
    host, observer = cluster.join_host("h1"), start_observer(cluster)
    for service in SERVICES:  # A service keeps the endpoints of a dead host if it has no others.
        observer.run_command("name", "register", service, "--instance", "other", "--address", "10.0.0.9:80")
    host.write_config(dict.fromkeys(SERVICES, "10.0.0.1:80"))
    host.start_agent()

    def count_missing_endpoints() -> int:
        return sum(observer.resolve_service(service) == ["10.0.0.9"] for service in SERVICES)
    wait_until("all endpoints resolve", lambda: all(len(observer.resolve_service(service) or []) == 2 for service in SERVICES))
    cluster.run_command("group", "set", "all", "--service", "*", "--network", "10.0.0.0/8", "--operations-per-minute", 20)
    restart_agent(host, is_reboot=not IS_CONTROL, wait=False)
    if not poll_until(count_missing_endpoints, 35, interval=1):
        return False, "no endpoint has left DNS"
    return True, f"{count_missing_endpoints()} of {len(SERVICES)} endpoints of a running agent have left DNS"


run_scenario(check_live_endpoints)
