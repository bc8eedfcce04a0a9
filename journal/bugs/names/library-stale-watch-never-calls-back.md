# A watch with `AllowStale` never called back

Found by an independent tester of the Go library.

## Symptom

The only running replica was behind the client's head. `Resolve` returned stale endpoints, and `Watch` of the same query gave neither an answer nor an error.
It was also silent without any replica, even for an instance that the expired view proved.

## Cause

Only lookups reached the fallback resolver. `notifyWatch` ignored `ErrNotCached` before the first answer, and any record that was derived and not cached.

## Fix

When a sync without a nonce fails, each watch that needed it asks the fallback, or gets `ErrNotFresh` once. Like a stale lookup, it makes the sync try every member.
Stale records are delivered even if derived, and compared by contents.

## Cost

The first answer from the fallback follows a failed sync, which takes up to 3 s. Behind a relay with six paused replicas, a tester measured 7.5 s until the answer.

## Tests

`names.StaleWatchNeedsOnlyALaggingReplica`, `names.StaleWatchWithoutAReplicaIsRefusedOnce`
