"""`host report` omits an endpoint that still resolves, after a renewal under a lowered certificate lifetime.

With --control the lifetime stays.
"""
import time

from operator_lib import LOG_ADDRESS
from restore_lib import IS_CONTROL, Cluster, run_scenario

ADDRESS = "10.1.0.7:8443"
LOWERED_LIFETIME_SECONDS = 10


def check_report(cluster: Cluster) -> tuple[bool, str]:
    cluster.create_cluster()
    host = cluster.join_host("h1")
    host.run_command("cert", "issue", "web", "--instance", "w1", "--out", "w1", "--address", ADDRESS)
    if not IS_CONTROL:
        cluster.run_command("parameters", "set", "--cert-lifetime", f"{LOWERED_LIFETIME_SECONDS}s", "--max-clock-skew", "2s")
    host.run_command("cert", "issue", "web", "--instance", "w1", "--out", "w1", "--address", ADDRESS)
    time.sleep(LOWERED_LIFETIME_SECONDS + 5)
    cluster.run_command("audit", "--once", "--log", LOG_ADDRESS)
    registrations = cluster.run_json("host", "report", "h1", "--since", "1s")["registrations"] or []
    is_resolving = ADDRESS in cluster.run_command("name", "lookup", "web", check=False).stdout
    return is_resolving and not registrations, f"the endpoint resolves: {is_resolving}; the report has {len(registrations)} registrations"


run_scenario(check_report)
