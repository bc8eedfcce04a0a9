"""After one `member rotate`, a faulty member must still be held to its quota of key rotations (Z19). The control omits the command."""
import json
import os
import re
import shutil
import subprocess
import sys
from pathlib import Path

from client_lib import MODULE_PATH, Cluster, run_test


def build_program(module_directory: Path) -> Path:
    """The module's path is below that of the checkout, so the program may open a key directory."""
    checkout, script_directory = Path.cwd(), Path(__file__).parent
    module_directory.mkdir()
    shutil.copy(script_directory / "authority_member_rotation_quota.go.txt", module_directory / "main.go")
    shutil.copy(script_directory / "client_lib.go.txt", module_directory / "lib.go")
    go_mod = re.sub(r"^module .*", f"module {MODULE_PATH}/program", (checkout / "go.mod").read_text(), count=1)
    (module_directory / "go.mod").write_text(f"{go_mod}\nrequire {MODULE_PATH} v0.0.0\nreplace {MODULE_PATH} => {checkout}\n")
    shutil.copy(checkout / "go.sum", module_directory)
    subprocess.run(["go", "build", "-mod=mod", "-buildvcs=false", "-o", "program", "."], cwd=module_directory, env=dict(os.environ, GOPROXY="off"), check=True)
    return module_directory / "program"


def check_quota(cluster: Cluster) -> tuple[bool, str]:
    program = build_program(cluster.work_directory / "program")
    cluster.start()
    cluster.kill_replicas([7])
    result = subprocess.run([program, *sys.argv[1:]], cwd=cluster.work_directory, stdout=subprocess.PIPE, text=True, timeout=300, check=True,
                            env=dict(cluster.environment, KEY_DIRECTORY=str(cluster.directory / "r7/keys")))
    verdict = json.loads(result.stdout)
    return verdict["is_bug"], verdict["summary"]


run_test(check_quota)
