# An abandoned replica served its dropped checkpoint at each start

Found by a reading of the recovery's design, and shown on real processes by an independent tester.

## Symptom

It answered /checkpoint before each exit, and without end while its peers were down. `log prove` of a dropped entry succeeded.

## Cause

It stored nothing before it exited, and its log listener did not wait for peers.

## Fix

It writes `dropped-branch` into its data directory, and the log listener then answers 503. Refusing to start lost, since a further recovery may truncate that log; the file is removed once the replica has a new transport certificate. At every start the listener also holds requests until the replica has caught up with a quorum, for at most 2 s, which is the cost.

A replica that has never reached a peer since the recovery cannot know of it, and serves its log after those 2 s.

## Tests

`sim.ReplicaOnADroppedBranchStopsWithTheCause`
