"""A request that the cluster has rejected commits later, when a correct replica resumes after a short pause.

A host with a quota of one instance registers two at once while a backup is paused. One call is rejected. The host releases the
other instance, and the backup resumes. Control: the backup resumes before the release.
"""
# Timing-dependent.
from client_lib import run_test

run_test(lambda cluster: cluster.run_go_program("rejected_request_commits"))
