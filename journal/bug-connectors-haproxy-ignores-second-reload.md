# HAProxy ignored a reload signal while it reloaded

Found by an independent tester of the connectors.

## Symptom

HAProxy accepted a client that was revoked during a slow reload, until the next delivery.

## Cause

HAProxy ignores USR2 while it loads its configuration, and the agent signalled once for each delivery.

## Fix

That of [the signal during a start](bug-connectors-reload-lost-during-start.md). A repetition after a fixed delay would miss a longer reload, and reload other servers needlessly.

## Cost

One read of `/proc/<pid>/status` for each signal.

## Tests

`agent.WorkloadGetsTheReloadSignalThatItMissed/ignored_signal`.
