"""An instance does not renew if its root was retired and then dropped from the bundle while its agent was paused.

With --control no further rotation drops that root."""
import signal
import time

from connectors_lib import get_status, read_certificate, wait_until_ready
from names_lib import IS_CONTROL, format_service, run_check
from roots_lib import wait_for_root

CANCELLED_ROTATION_COUNT = 6


def check_renewal(cluster):
    cluster.start_dev()
    host = cluster.join_host("h1")
    host.write_config(f"workload_socket = '{cluster.directory}/workload.sock'\n" + format_service("web", "w1", "10.0.0.1:443", "[service.workload]\nuser = 'root'"))
    host.start_agent()
    wait_until_ready(host)
    for root_id in range(1, CANCELLED_ROTATION_COUNT + 2):
        cluster.run_septet("root", "rotate")
        wait_for_root(cluster, root_id, "pending")
        cluster.run_septet("root", "retire" if root_id <= CANCELLED_ROTATION_COUNT else "activate", root_id)
    directory = host.config_path.with_name("tls-web-w1")
    previous = read_certificate(directory / "cert.pem")

    host.agent.send_signal(signal.SIGSTOP)
    cluster.run_septet("root", "retire", 0)
    if not IS_CONTROL:
        cluster.run_septet("root", "rotate")
        wait_for_root(cluster, root_id + 1, "pending")
    time.sleep(6)  # A sync reply from before the pause is no longer fresh.
    host.agent.send_signal(signal.SIGCONT)
    deadline = time.monotonic() + 30
    while time.monotonic() < deadline:
        if read_certificate(directory / "cert.pem") != previous:
            return False, "the instance has renewed"
        time.sleep(0.5)
    return True, f"30 s later the instance still has its certificate of the retired root 0, and /readyz says ready={get_status(host)['ready']}"


run_check(check_renewal)
