"""The output of one instance's reload command must not exhaust the agent's memory (A7; docs/agent.md, "Memory").

The command prints 256 MiB, which caps the test's memory. Control: it prints 1 KiB.
"""
import pathlib
import re

import connectors_lib as lib

MAX_PEAK_MIB = 128


def check(cluster: lib.Cluster) -> tuple[bool, str]:
    cluster.start_dev()
    host, length = cluster.join_host("h1"), 1 << 10 if lib.IS_CONTROL else 256 << 20
    host.write_config(lib.format_service("web", "w1", "10.0.0.1:443", f"reload_command = ['sh', '-c', 'yes connection refused | head -c {length}']"))
    host.start_agent()
    lib.wait_until_ready(host)
    peak_mib = int(re.findall(r"VmHWM:\s*(\d+)", pathlib.Path(f"/proc/{host.agent.pid}/status").read_text())[0]) >> 10
    return peak_mib > MAX_PEAK_MIB, f"after {length} bytes of output the agent's peak is {peak_mib} MiB, expected at most {MAX_PEAK_MIB}"


lib.run_check(check)
