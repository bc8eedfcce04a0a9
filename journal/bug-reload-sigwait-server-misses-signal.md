# A server that uses sigwait missed a reload signal during its start

Found by an independent tester of the agent's reloads.

## Symptom

It kept the earlier CRL until the next delivery.

## Cause

The signal was repeated only for a process with a handler.

## Fix

A process whose main thread blocks the signal, or is in `sigwait` according to `wchan`, gets it once.

The bug stays open on macOS, and for a main thread in `sigwait` if the agent may not trace it, as under its systemd unit. Signalling by age alone
would terminate a slow server that has no handler yet.

## Cost

One read of `wchan` for each poll.

## Tests

`agent.ReloadSignalIsRetriedOnlyForAnEarlierProcessThatAcceptsIt`. `test/knownbugs/reload-sigwait-server-misses-signal.py` shows the open part.
