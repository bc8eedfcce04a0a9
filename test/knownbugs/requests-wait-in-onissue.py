"""WaitForCredential deadlocks in OnIssue, which may call any method of the Identity. Control: OnIssue calls it on another goroutine."""
from client_lib import run_test

run_test(lambda cluster: cluster.run_go_program("wait_in_onissue"))
