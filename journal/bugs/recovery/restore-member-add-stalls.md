# A lost `member add` stalled when it was repeated

Found by an independent tester of restores.

## Symptom

All eight replicas ran, and the ceremony waited for r8 without end.

## Cause

r8 had the seed of a dropped ceremony with a higher ID, and waited for the log to reach it. Only a committed renewal let a replica discard such a seed, and a pending member makes none.

## Fix

A replica that is not a member discards it once it has caught up with a quorum, in a log that follows a recovery.

## Tests

`sim.DroppedMembershipChangeCanBeRepeated`
