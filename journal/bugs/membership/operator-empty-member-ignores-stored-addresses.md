# A restore of only some data directories stalled after moves

Found by an independent tester of the operator's tools.

## Symptom

All data was lost, and three directories were restored from a mirror that preceded three moves. Members stayed in the phase `starting`, and `recover` failed.

## Cause

`findStoredAddress` compared the addresses once, at the start. An empty member was then in epoch 0, and later dialed only the addresses of the restored chain.

## Fix

A learner repeats the comparison until it has heard from a quorum and caught up.

## Cost and limits

An empty member that missed a peer's move also dials that peer's former address until its next restart, after the logged one has failed.

## Tests

`sim.EmptyMembersUseTheStoredAddressesAfterARestore`
