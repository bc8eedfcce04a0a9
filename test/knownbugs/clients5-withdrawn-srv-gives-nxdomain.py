"""A name that has only withdrawn endpoints must give NOERROR without records, not NXDOMAIN.

Control: the health check passes.
"""
import connectors_lib as lib
import names_lib

NAMES = ["web.svc", "_web._tcp.svc", "_admin._tcp.web.svc", "blue.tag.web.svc", "wiki"]


def check(cluster: names_lib.Cluster) -> tuple[bool, str]:
    cluster.start_dev()
    host = cluster.join_host("h1")
    cluster.run_septet("group", "set", "test", "--service", "*", "--service", "@wiki", "--network", "10.0.0.0/8")
    responses = {"/health": (200, {})}
    lib.start_http_server(8080, responses)
    host.write_config("[[service]]\nname = 'web'\ninstance = 'w1'\naddress = '10.0.0.1:80'\nports = {admin = 81}\ntags = ['blue']\naliases = ['wiki']\n"
                      "health = {http = 'http://127.0.0.1:8080/health', interval = '1s'}\n")
    host.start_agent()
    lib.wait_until(lambda: all(lib.query_dns(name, "SRV").answer for name in NAMES), 30, "an SRV record of each name")
    if not lib.IS_CONTROL:
        responses["/health"] = (503, {})
        lib.wait_until(lambda: not any(lib.query_dns(name, "SRV").answer for name in NAMES), 30, "the withdrawal")
    lib.require(lib.list_addresses("w1.web.svc") == ["10.0.0.1"], "the instance's own name does not resolve")
    codes = {name: lib.get_rcode(lib.query_dns(name, "SRV")) for name in NAMES}
    return "NXDOMAIN" in codes.values(), f"response codes: {codes}"


lib.run_check(check)
