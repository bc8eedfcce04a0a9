# `crl --allow-stale` timed out before it asked the reachable replica

Found by an independent tester of the connectors.

## Symptom

With six unresponsive replicas, some commands failed although the seventh had a CRL.

## Cause

`GetStaleRevocationList` used the hedge delay of the fleet-wide fetch, at least 1.5 s, and a command has 8 s.

## Failed attempts

The bug is open. Each attempt made the command fail with seven healthy replicas, and was undone.

1. Asking another replica every 300 ms [saturated a slow link](bug-reload-stale-crl-saturates-link.md).
2. Deferring that hedge while data arrived [still hedged during the handshake](bug-agent-stale-crl-hedges-during-handshake.md), and let
   [one slow replica defer every hedge](bug-agent-slow-replica-defers-every-hedge.md).
3. Dialling all replicas at once, and asking a connected one every 1.5 s, adds handshakes and starts the copies sooner. With 1000 entries at 64 kbit/s
   and a round-trip time of 300 ms, two of three commands timed out, while they take 5.5 s without it.

## Tests

`test/knownbugs/connectors-stale-crl-times-out.py` is an expected failure.
