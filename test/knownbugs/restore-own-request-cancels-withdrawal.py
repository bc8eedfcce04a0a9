"""A Go client releases instances, and then calls Register or Deregister on them. A recovery keeps none of these requests.

With --control the calls after the releases are omitted.
"""
import shutil
import subprocess
import time

from restore_lib import IS_CONTROL, Cluster, HarnessError, poll_until, run_scenario, wait_until

SERVICES = ("registered", "deregistered", "unavailable")


def check_repeated_releases(cluster: Cluster) -> tuple[bool, str]:
    shutil.copy(__file__.replace("restore-own", "restore_own").replace(".py", ".go.txt"), cluster.get_path("probe.go"))
    subprocess.run(["go", "build", "-o", cluster.get_path("probe"), cluster.get_path("probe.go")], check=True)
    cluster.create_cluster()
    host, observer = cluster.join_host("h1"), cluster.join_host("h2")
    observer.write_config({})
    probe = cluster.processes["probe"] = subprocess.Popen([cluster.get_path("probe"), host.get_path("septet.toml")] + ["--control"] * IS_CONTROL,
                                                          stdin=subprocess.PIPE, stdout=subprocess.PIPE, bufsize=0)

    def run_phase(line: bytes = b"\n") -> None:
        probe.stdin.write(line)
        if not probe.stdout.readline():
            raise HarnessError(f"the probe exited with {probe.wait()}")
    run_phase(b"")
    time.sleep(2)  # The checkpoint must cover the registrations.
    cluster.update_mirror()
    run_phase()
    cluster.stop_replicas()
    run_phase()
    cluster.restore_replicas()
    cluster.recover_cluster("--accept-loss")
    observer.start_agent()
    probe.stdin.write(b"\n")
    wait_until("the client has repeated the release of baseline", lambda: observer.resolve_service("baseline") == [])

    def list_leased_services() -> list[str]:
        words = cluster.run_command("instance", "list").stdout.replace("/", " ").replace(".", " ").split()
        return [service for service in SERVICES if service in words]
    if poll_until(lambda: not list_leased_services() and all(observer.resolve_service(service) == [] for service in SERVICES), 15):
        return False, "the client has repeated all releases"
    addresses = {service: observer.resolve_service(service) for service in list_leased_services()}
    return True, f"released instances keep their leases, and resolve to {addresses}"


run_scenario(check_repeated_releases)
