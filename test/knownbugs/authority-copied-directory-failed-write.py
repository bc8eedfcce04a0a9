"""A directory that was restored from a copy without links must be renewed also if the agent's first write fails. In the control the disk is not full."""
import shutil
import subprocess
from typing import Any

import files_lib as lib

SETTINGS = "extra = ['combined.pem']"


def check(cluster: Any) -> tuple[bool, str]:
    host, original, volume = lib.create_host(cluster), cluster.directory / "tls", cluster.directory / "volume"
    lib.start_ready_agent(host, lib.format_service(original, SETTINGS))
    lib.stop_agent(host)
    volume.mkdir()
    subprocess.run(["mount", "-t", "tmpfs", "-o", "size=1m,mode=755", "tmpfs", volume], check=True)
    try:
        shutil.copytree(original, volume / "tls")  # as cp -rL or scp -r
        if not lib.IS_CONTROL:
            subprocess.run(["dd", "if=/dev/zero", f"of={volume}/filler", "bs=4k", "count=256"], capture_output=True)
        host.write_config(lib.format_service(volume / "tls", SETTINGS))
        host.start_agent()
        if not lib.IS_CONTROL:
            lib.wait_until(lambda: "no space left" in cluster.read_log(host.name), 30, "a failed write")
            (volume / "filler").unlink()
        if lib.poll_until(lambda: lib.get_status(host).get("ready") and (volume / "tls/key.pem").is_symlink(), 40):
            return False, "the agent has replaced the copied files"
        return True, f"40 s after the disk has space again, the agent reports {lib.get_status(host).get('problems')}"
    finally:
        subprocess.run(["umount", "--lazy", volume])


lib.run_check(check)
