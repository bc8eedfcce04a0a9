# A server that was starting missed a reload signal

Found by an independent tester of the connectors.

## Symptom

HAProxy accepted a client that was revoked during its start, until the next delivery.

## Cause

The agent took an absent, empty or stale pid file to mean that the server had yet to read its files. HAProxy and nginx write the pid file afterwards.

## Failed attempts

The agent polled the pid file, and signalled a process that caught the signal. A second attempt also required a start before the write
and a pid file of 15 s. Both [terminated starting servers](../agent/agent-signal-kills-slow-server.md), and were undone.

A third idea was to signal only a process whose `SigCgt` is selective, unlike that of the Go runtime. A measurement refuted it before any code was written.
A JVM has the selective mask `2000000101005ccf`, and exits with 129 on HUP. bash has `43817efb` with both `trap : EXIT` and `trap : EXIT HUP`, and only the second survives.
So no rule on the masks is safe. Evidence that the server has read the files does not show that it has a handler either.

## Fix

[`reload_signal` is removed](../../agent-refusals.md). A command fails during the start, and is repeated.

## Tests

`agent.StartingServerGetsTheFilesThatItHasMissed`.
