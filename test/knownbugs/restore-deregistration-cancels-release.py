"""A recovery loses the release of an instance. While the agent is paused, `septet name deregister` removes the restored endpoint.

With --control that command is omitted.
"""
import signal
import time

from restore_lib import IS_CONTROL, Cluster, format_output, poll_until, run_scenario, wait_until


def check_repeated_release(cluster: Cluster) -> tuple[bool, str]:
    cluster.create_cluster()
    host, successor = cluster.join_host("h1"), cluster.join_host("h2")
    host.write_config({"web": "10.0.0.2:80"})
    successor.write_config({})
    host.start_agent()
    successor.start_agent()
    wait_until("web resolves", lambda: successor.resolve_service("web"))
    cluster.update_mirror()

    host.write_config({"api": "10.0.0.3:80"})
    host.signal_agent(signal.SIGHUP)
    wait_until("api has replaced web", lambda: successor.resolve_service("web") == [] and successor.resolve_service("api"))

    def list_instances() -> str:
        return format_output(cluster.run_command("instance", "list"), 900)
    wait_until("web/h1 is released", lambda: "web" not in list_instances())
    time.sleep(2)  # The agent must receive both receipts.
    host.signal_agent(signal.SIGSTOP)
    cluster.restore_replicas()
    cluster.recover_cluster("--accept-loss")
    wait_until("h2 resolves the recovered names", lambda: successor.resolve_service("api") == [])
    if not IS_CONTROL:
        host.run_command("name", "deregister", "web", "--instance", "h1")

    host.signal_agent(signal.SIGCONT)
    wait_until("the agent has repeated the registration of api", lambda: successor.resolve_service("api"))
    if poll_until(lambda: "web" not in list_instances(), 20):
        return False, "the agent has repeated the release"
    print(list_instances())
    return True, "20 s after the agent repeated its lost registration, h1 still holds the lease of the released web/h1"


run_scenario(check_repeated_release)
