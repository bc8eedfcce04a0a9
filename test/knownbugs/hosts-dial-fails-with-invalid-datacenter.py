"""A Datacenter that New accepts must not make Dial fail once a service has 49 endpoints (G4, G6). The control has 48."""
from client_lib import run_test

run_test(lambda cluster: cluster.run_go_program("dial_invalid_datacenter"))
