# A server that uses sigwait missed a reload signal during its start

Found by an independent tester of the agent's reloads.

## Symptom

It kept the earlier CRL until the next delivery.

## Cause

The signal was repeated only for a process with a handler.

## Failed attempt

A process whose main thread blocked the signal, or was in `sigwait` according to `wchan`, got it once. Under its systemd unit the agent cannot read `wchan`.
This was undone with [every late first signal](../connectors/connectors-reload-lost-during-start.md), so the bug stayed open until ad37d60b, where the agent stopped guessing when a server is ready for a signal.

## Tests

`test/knownbugs/reload-forking-server-misses-signal.py` was an expected failure until that commit.
