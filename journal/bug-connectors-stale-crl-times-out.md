# `crl --allow-stale` timed out before it asked the reachable replica

Found by an independent tester of the connectors.

## Symptom

With six unresponsive replicas, some commands failed although the seventh had a CRL.

## Cause

`GetStaleRevocationList` used the hedge delay of the fleet-wide fetch, at least 1.5 s, and a command has 8 s.

## Fix

It is an urgent call, like a sync for a lookup, and asks another replica every 300 ms.

## Cost

Over a slow link, several replicas may send the list.

## Tests

`client.StaleRevocationListAsksEveryReplicaWithinTheTimeoutOfACommand`.
