"""An agent releases an instance and then certifies it without an address. A recovery loses both requests while the agent is paused,
and another program of the host registers the instance. With --control the agent requests no such certificate.
"""
import shutil
import signal
import time

from restore_lib import IS_CONTROL, Cluster, HarnessError, log_step, poll_until, run_scenario, wait_until


def check_later_registration(cluster: Cluster) -> tuple[bool, str]:
    cluster.create_cluster()
    host, observer = cluster.join_host("h1"), cluster.join_host("h2")
    host.write_config({"db": "10.0.0.1:80", "web": "10.0.0.2:80"})
    observer.write_config({})
    host.start_agent()
    observer.start_agent()
    wait_until("web resolves", lambda: observer.resolve_service("web"))
    cluster.update_mirror()

    host.write_config({"db": "10.0.0.1:80"})
    host.signal_agent(signal.SIGHUP)
    wait_until("web is withdrawn", lambda: observer.resolve_service("web") == [])
    time.sleep(1)
    if not IS_CONTROL:
        shutil.rmtree(host.get_path("web"))  # The agent would otherwise reuse the stored certificate.
        host.write_config({"db": "10.0.0.1:80", "web": None})
        host.signal_agent(signal.SIGHUP)
        wait_until("web has a second certificate", lambda: cluster.read_log("h1").count('"certificate issued" instance=web/h1') > 1)
    host.signal_agent(signal.SIGSTOP)
    cluster.restore_replicas()
    cluster.recover_cluster("--accept-loss")

    index = cluster.run_json("name", "register", "web", "--instance", "h1", "--address", "10.0.0.3:80", machine="h1")["index"]
    log_step(f"the registration has index {index}")
    if not poll_until(lambda: observer.resolve_service("web") == ["10.0.0.3"], 20):
        raise HarnessError("the new registration does not resolve")
    host.signal_agent(signal.SIGCONT)
    if poll_until(lambda: observer.resolve_service("web") == [], 20):
        return True, f"the registration at index {index} of the recovered log was removed by a release from the dropped branch; web has no endpoint"
    return False, "the registration stays in force"


run_scenario(check_later_registration)
