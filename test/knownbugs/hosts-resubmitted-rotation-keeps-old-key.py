"""A client must work after RotateHostKey has timed out and its Request was submitted again (G3). In the control it succeeds at once."""
from client_lib import run_test

run_test(lambda cluster: cluster.run_go_program("resubmitted_rotation"))
