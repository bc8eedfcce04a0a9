"""After a restore of etcd the ready controllers miss every change: a deleted pod resolves, a new one does not, and septet-trust omits a revocation.

The control restarts etcd and the API server without the restore.
"""
# Timing-dependent.
import json
import time

from hosts_lib import wait_for_addresses
from kube_lib import ETCD_URL, Kubernetes
from names_lib import IS_CONTROL, Cluster, list_addresses, run_check, wait_until

NAME = "shop.default.ns"
LOST_WRITE_COUNT, OBSERVATION_SECONDS = 500, 60


def read_revocation_list(kubernetes: Kubernetes) -> str:
    return kubernetes.run_program("kubectl", "get", "configmap", "septet-trust", "-o", r"jsonpath={.data.crl\.pem}")


def count_revocations(kubernetes: Kubernetes) -> int:
    return kubernetes.run_program("openssl", "crl", "-noout", "-text", stdin=read_revocation_list(kubernetes)).count("Serial Number:")


def check(cluster: Cluster) -> tuple[bool, str]:
    kubernetes = Kubernetes(cluster)
    kubernetes.create_service("shop")
    kubernetes.create_object("ConfigMap", {"name": "septet-trust"})
    kubernetes.create_ready_pod("deleted", "shop", "10.244.0.1")
    kubernetes.create_ready_pod("kept", "shop", "10.244.0.2")
    for number in (1, 2):
        kubernetes.start_controller(number)
    wait_for_addresses(NAME, ["10.244.0.1", "10.244.0.2"])
    wait_until(lambda: read_revocation_list(kubernetes), 30, "the first CRL")
    kubernetes.run_program("etcdctl", f"--endpoints={ETCD_URL}", "snapshot", "save", "snapshot.db")

    # The cluster continues after the backup: other writes, one more pod and one revocation.
    secrets = [{"apiVersion": "v1", "kind": "Secret", "metadata": {"name": f"other-{index}"}} for index in range(LOST_WRITE_COUNT)]
    kubernetes.run_program("kubectl", "create", "--validate=false", "-f", "-", stdin=json.dumps({"apiVersion": "v1", "kind": "List", "items": secrets}))
    kubernetes.create_ready_pod("later", "shop", "10.244.0.3")
    cluster.run_septet("cert", "issue", "stolen", "--instance", "s1", "--out", "stolen")
    cluster.run_septet("instance", "revoke", "stolen", "--instance", "s1")
    wait_for_addresses(NAME, ["10.244.0.1", "10.244.0.2", "10.244.0.3"])
    wait_until(lambda: count_revocations(kubernetes) == 1, 30, "the revocation in septet-trust")

    kubernetes.stop_control_plane()
    if not IS_CONTROL:
        kubernetes.run_program("etcdctl", "snapshot", "restore", "snapshot.db", "--data-dir=restored")
    kubernetes.start_control_plane("etcd" if IS_CONTROL else "restored")
    time.sleep(15)
    kubernetes.delete_pod("deleted")
    kubernetes.create_ready_pod("new", "shop", "10.244.0.4")
    expected = sorted(kubernetes.run_program("kubectl", "get", "pods", "-o", "jsonpath={.items[*].status.podIP}").split())
    started_at = time.monotonic()
    while (elapsed := time.monotonic() - started_at) < OBSERVATION_SECONDS and (list_addresses(NAME), count_revocations(kubernetes)) != (expected, 1):
        time.sleep(1)
    actual, revocation_count = list_addresses(NAME), count_revocations(kubernetes)
    print(cluster.read_log("controller-1"), cluster.read_log("controller-2"), sep="\n")
    return (actual, revocation_count) != (expected, 1), (
        f"after {elapsed:.0f} s DNS gives {actual} for the pods {expected}; septet-trust has {revocation_count} of 1 revocations; ready: {kubernetes.is_controller_ready(1)}")


run_check(check)
