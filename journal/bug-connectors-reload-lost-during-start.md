# A server that was starting missed a reload signal

Found by an independent tester of the connectors.

## Symptom

HAProxy accepted a client that was revoked during its start, until the next delivery.

## Cause

The agent took an absent, empty or stale pid file to mean that the server had yet to read its files. HAProxy and nginx write the pid file afterwards.

## Fix

The signal is pending until the agent has sent it to a process that catches it and does not block it. The agent polls the pid file and the process's
signal masks, every 0.5 s at first and every 30 s after two minutes. It does not repeat `reload_command`. The first attempt still signals any process,
since one that uses `signalfd` always blocks the signal.

[A later fix](bug-reload-signal-kills-starting-server.md) limits this to processes that started before the write.

## Cost

The agent polls for an instance whose server is stopped or always blocks the signal.

## Tests

`agent.WorkloadGetsTheReloadSignalThatItMissed` and `agent.ReloadSignalIsRetriedOnlyForAnEarlierProcessThatAcceptsIt`.
