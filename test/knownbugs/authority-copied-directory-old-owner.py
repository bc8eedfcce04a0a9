"""After a change of service.files.owner, the previous owner must not read the key in use, also in a directory that was restored from a copy without links.

In the control the copy keeps the links.
"""
import subprocess
from typing import Any

import files_lib as lib

OLD_ID, NEW_ID = 61001, 61002


def check(cluster: Any) -> tuple[bool, str]:
    host, original, directory = lib.create_host(cluster), cluster.directory / "original", cluster.directory / "tls"
    lib.start_ready_agent(host, lib.format_service(original, f"owner = '{OLD_ID}'"))
    lib.stop_agent(host)
    subprocess.run(["cp", "-a" if lib.IS_CONTROL else "-rLp", original, directory], check=True)
    lib.start_ready_agent(host, lib.format_service(directory, f"owner = '{NEW_ID}'"))
    lib.wait_until(lambda: (directory / "key.pem").stat().st_uid == NEW_ID, 30, "the new owner of key.pem")

    def list_readable_copies() -> list[str]:
        key = (directory / "key.pem").read_bytes()
        return [str(path.relative_to(directory)) for path in directory.rglob("*")
                if key in subprocess.run(["cat", path], user=OLD_ID, group=OLD_ID, extra_groups=[], cwd="/", capture_output=True).stdout]
    if lib.poll_until(lambda: not list_readable_copies(), 10):
        return False, f"user {OLD_ID} can read no copy of the key in use"
    return True, f"10 s after the change of owner, the previous owner reads the key in use from {list_readable_copies()}"


lib.run_check(check)
