"""`septet host join` replaces a key whose enrolment has ended (its help, docs/authorization.md).

The first join commits, but its --timeout ends before the reply. The host works. Once it is revoked, every join with a new token
presents the retired key and is rejected. Control: the first join has the default timeout.
"""
# Timing-dependent.
import time

import connectors_lib
import names_lib as lib


def join_with_unknown_outcome(cluster: lib.Cluster) -> lib.Host:
    """Return a host whose only join has committed and exited with 4. It searches for a timeout that has that result."""
    timeout_milliseconds = 20.0
    for attempt in range(60):
        host = lib.Host(cluster, f"web-{attempt}", 9000)
        result = connectors_lib.join_with_new_token(host, "--timeout", f"{timeout_milliseconds:.1f}ms")
        time.sleep(0.3)
        if result.returncode == 4 and cluster.run_septet("name", "lookup", "r1.replica", config_path=host.config_path, check=False).returncode == 0:
            print(result.stderr)
            return host
        timeout_milliseconds *= 0.7 if result.returncode == 0 else 1.3
    raise lib.HarnessError("none of 60 joins has committed with an unknown outcome")


def check_second_join(cluster: lib.Cluster) -> tuple[bool, str]:
    cluster.start_dev()
    host = cluster.join_host("first")
    if not lib.IS_CONTROL:
        host = join_with_unknown_outcome(cluster)
    cluster.register_endpoints([("web", "w1", "10.0.0.1:80")], host.config_path)
    cluster.run_septet("host", "revoke", host.name)
    time.sleep(2)
    results = [connectors_lib.join_with_new_token(host) for _ in range(3)]
    return results[-1].returncode != 0, f"joins after the revocation exit with {[result.returncode for result in results]}: {results[-1].stderr.strip()}"


lib.run_check(check_second_join)
