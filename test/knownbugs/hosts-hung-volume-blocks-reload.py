"""A reload must apply its changes although a write to the volume of one instance hangs (A7, A8, A1, A13).

The reload removes the instance on the frozen volume and changes the address of 12 others.
Control: the volume is not frozen.
"""
import datetime
import time

import connectors_lib as lib
import hosts_lib

LIFETIME = 20
OTHER_COUNT = 12


def format_others(subnet: int) -> str:
    return "".join(lib.format_service("web", f"w{index}", f"10.0.{subnet}.{index + 1}:443") for index in range(OTHER_COUNT))


def count_expired(host: lib.Host) -> int:
    now = datetime.datetime.now(datetime.timezone.utc).replace(tzinfo=None)
    return sum(lib.read_certificate(host.config_path.with_name(f"tls-web-w{index}") / "cert.pem").not_valid_after < now for index in range(OTHER_COUNT))


def check(cluster: lib.Cluster) -> tuple[bool, str]:
    cluster.start_dev("--cert-lifetime", f"{LIFETIME}s")
    host = cluster.join_host("h1")
    with hosts_lib.mount_volume(cluster) as volume:
        host.write_config(format_others(1) + hosts_lib.format_instance("db", "d1", "10.0.0.1:5432", volume / "tls"))
        host.start_agent()
        lib.wait_until_ready(host)
        if not lib.IS_CONTROL:
            hosts_lib.freeze_volume(volume)
        cluster.run_septet("cert", "revoke", volume / "tls", "--keep-instance")  # This starts a write to the volume.
        time.sleep(4)
        host.write_config(format_others(2))
        hosts_lib.reload_agent(host)
        expected = sorted(f"10.0.2.{index + 1}" for index in range(OTHER_COUNT))
        is_applied = hosts_lib.poll_until(lambda: lib.list_addresses("web.svc") == expected and lib.list_addresses("db.svc") == [], LIFETIME + 10)
        addresses = lib.list_addresses("web.svc")
        lib.require(addresses is not None, "the lookup of web.svc was refused")
        summary = (f"web.svc has {len(addresses)} of {OTHER_COUNT} endpoints, {len(set(addresses) & set(expected))} at the new address; "
                   f"{count_expired(host)} certificates outside the volume have expired; db.svc is {lib.list_addresses('db.svc')}")
        print((lib.get_status(host) or {}).get("problems"))
    return not is_applied, f"the reload was {'' if is_applied else 'not '}applied: {summary}"


lib.run_check(check)
