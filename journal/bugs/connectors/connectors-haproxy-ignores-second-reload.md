# HAProxy ignored a reload signal while it reloaded

Found by an independent tester of the connectors.

## Symptom

HAProxy accepted a client that was revoked during a slow reload, until the next delivery.

## Cause

HAProxy ignores USR2 while it loads its configuration, and the agent signalled once for each delivery.

## Fix

If the process ignored or blocked the signal, the agent polls its signal masks, every 0.5 s at first and every 30 s after two minutes, and repeats
the signal once it is handled. A repetition after a fixed delay would miss a longer reload, and reload other servers needlessly.

## Cost

One read of `/proc/<pid>/status` for each signal.

## Later

[`reload_signal` was removed](../../agent-refusals.md). The recipe's command waits for a new worker.
