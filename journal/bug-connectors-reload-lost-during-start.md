# A server that was starting missed a reload signal

Found by an independent tester of the connectors.

## Symptom

HAProxy accepted a client that was revoked during its start, until the next delivery.

## Cause

The agent took an absent, empty or stale pid file to mean that the server had yet to read its files. HAProxy and nginx write the pid file afterwards.

## Failed attempts

The bug is open. The agent polled the pid file, and signalled a process that caught the signal. A second attempt also required a start before the write
and a pid file of 15 s. Both [terminated starting servers](bug-agent-signal-kills-slow-server.md), and were undone.

## Tests

`test/knownbugs/reload-forking-server-misses-signal.py` is an expected failure.
