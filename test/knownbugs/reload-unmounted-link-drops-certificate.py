"""An unchanged instance keeps running at a reload, and a restarted one keeps its certificate (docs/agent.md).

The path of files.directory has a link on a volume. The volume is unmounted during one reload, and the cluster has no quorum.
The instance has no certificate afterwards, although the volume is mounted again and the link never had another target.
Control: the volume is mounted again before the reload.
"""
import os
import signal
import subprocess
import time

import connectors_lib
import names_lib as lib


def check_reload(cluster: lib.Cluster) -> tuple[bool, str]:
    cluster.start_dev()
    host = cluster.join_host("web")
    source, mount_point = cluster.directory / "source", cluster.directory / "volume"
    (source / "release-1").mkdir(0o755, parents=True)
    source.chmod(0o755)
    (source / "live").symlink_to("release-1")
    mount_point.mkdir(0o755)

    def mount_volume() -> None:
        subprocess.run(["mount", "--bind", source, mount_point], check=True)

    def reload_agent() -> None:
        reload_count = cluster.read_log("web").count("configuration reloaded")
        host.agent.send_signal(signal.SIGHUP)
        lib.wait_until(lambda: cluster.read_log("web").count("configuration reloaded") > reload_count, 30, "the reload")

    mount_volume()
    host.write_config(f"[[service]]\nname = 'web'\ninstance = 'w1'\nfiles.directory = '{mount_point}/live/tls'\n")
    host.start_agent()
    connectors_lib.wait_until_ready(host)
    for pid_path in cluster.directory.glob("dev/r*/pid"):
        os.kill(int(pid_path.read_text()), signal.SIGSTOP)
    time.sleep(5)
    certificate = (mount_point / "live/tls/cert.pem").read_bytes()
    subprocess.run(["umount", mount_point], check=True)
    if not lib.IS_CONTROL:
        reload_agent()
    mount_volume()
    reload_agent()
    time.sleep(5)
    lib.require((mount_point / "live/tls/cert.pem").read_bytes() == certificate, "cert.pem has changed without a quorum")
    problems = connectors_lib.list_problems(host)
    lib.require(not any(problem.startswith("no status") for problem in problems), f"the agent has exited: {problems}")
    instance_problems = [problem for problem in problems if problem.startswith("web/w1")]
    subprocess.run(["umount", "--lazy", mount_point], check=True)
    return bool(instance_problems), f"after the mount and another reload, the problems of the instance are {instance_problems}"


lib.run_check(check_reload)
