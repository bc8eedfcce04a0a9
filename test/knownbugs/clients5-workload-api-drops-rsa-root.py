"""A caller of the Workload API whose instance has the RSA issuer must get the RSA root, whatever its other instances are.

Control: its other instance has trust_rsa.
"""
import os
import subprocess

import hosts_lib as lib
import names_lib


def check(cluster: names_lib.Cluster) -> tuple[bool, str]:
    program = cluster.build_go_program("clients5_roots.go.txt")
    cluster.start_dev("--rsa-issuer")
    host = cluster.join_host("h1")
    cluster.run_septet("group", "set", "test", "--service", "*", "--network", "10.0.0.0/8", "--issuer", "frost,rsa")
    socket_path, workload = host.config_path.with_name("workload.sock"), f"instance = 'i1'\nworkload = {{user = '{os.geteuid()}'}}\n"
    shop = f"[[service]]\nname = 'shop'\n{workload}issuer = 'rsa'\n"
    ledger = f"[[service]]\nname = 'ledger'\n{workload}trust_rsa = {str(lib.IS_CONTROL).lower()}\n"
    host.write_config(f"workload_socket = '{socket_path}'\n{shop}{ledger}")
    lib.start_ready_agent(host)
    failures = []
    for order, services in (("shop first", shop + ledger), ("ledger first", ledger + shop)):
        lib.reload_agent(host, f"workload_socket = '{socket_path}'\n{services}")
        lines = subprocess.run([program, socket_path], capture_output=True, text=True, check=True, timeout=30).stdout.splitlines()
        failures += [f"{call} with {order}" for call, roots in zip(("FetchX509Context", "FetchX509Bundles"), lines, strict=True) if "RSA" not in roots]
    return bool(failures), f"the calls of go-spiffe that lack the RSA root: {failures}"


lib.run_check(check)
