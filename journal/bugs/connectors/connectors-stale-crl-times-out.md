# `crl --allow-stale` timed out before it asked the reachable replica

Found by an independent tester of the connectors.

## Symptom

With six unresponsive replicas, some commands failed although the seventh had a CRL.

## Cause

`GetStaleRevocationList` used the hedge delay of the fleet-wide fetch, at least 1.5 s, and a command has 8 s.
`cert root` first calls `GetChain`, whose hedge delay doubles while the client has no chain.

## Fix

If a hedge finds that f+1 of the call's TLS handshakes have been unanswered for a second, the further hedges are 100 ms apart.
For the CRL that is after 4.5 s at the earliest. On the slow links below the first handshake has ended by then, so their schedule is unchanged.
A replica that has completed its handshake and is still sending the epoch chain does not count.

| Case | Before | After |
|---|---|---|
| `crl`, six replicas stopped | 6 of 24 fail | none |
| `cert root`, six replicas stopped | 16 of 24 fail | none |
| `crl`, five unresponsive and one slow | 25 of 96 fail | none |
| `crl`, 96 kbit/s and 600 ms | 4.2 s | 4.1 s |
| `crl`, 64 kbit/s and 300 ms | 5.6 s | 5.6 s |

## Replicas that stall after their handshakes

Each of those still cost 1.5 s, so two of them and four unresponsive ones exceeded the timeout. A slow link delivers bytes and a stalled replica does not.
A connection that has received no byte for a second now counts like an unanswered handshake. Unlike attempt 2 below, this only adds hedges. Replicas that trickle their replies still cost 1.5 s each.

## Failed attempts

Each attempt made the command fail with seven healthy replicas, and was undone.

1. Asking another replica every 300 ms [saturated a slow link](../agent/reload-stale-crl-saturates-link.md).
2. Deferring that hedge while data arrived [still hedged during the handshake](../agent/agent-stale-crl-hedges-during-handshake.md), and let
   [one slow replica defer every hedge](../agent/agent-slow-replica-defers-every-hedge.md).
3. Dialling all replicas at once, and asking a connected one every 1.5 s, adds handshakes and starts the copies sooner. With 1000 entries at 64 kbit/s
   and a round-trip time of 300 ms, two of three commands timed out, while they take 5.5 s without it.

## Tests

`client.StaleReadsDialEveryReplicaWithinTheTimeoutOfACommand`, `calling.CallHedgesEarlyOnlyAfterUnansweredHandshakes` and `calling.StalledRepliesDoNotDelayTheLastReplica`.
