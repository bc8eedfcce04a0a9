# Simultaneous key rotations made a recent mirror unusable

Found by an independent tester of the operator's tools.

## Symptom

After a site returned, a mirror that was under a day old could not restore the cluster.

## Cause

Members that were overdue rotated at once, so less than a quorum of the mirror's keys remained. Under state versions 1 and 2 all members were due together.

## Fix

Under version 3 a recovery [skips the lost epochs](known-k10-mirror-before-rotation.md). Under versions 1 and 2 a member now defers a scheduled rotation
until a spacing has passed since the latest rotation of any member, and one member is eligible at a time. Execution is unchanged.

## Cost and limits

Under versions 1 and 2, keys of equal age live for up to about 16 days once, and faulty members can defer a rotation by two intervals.
Rotations after a loss or on command are not deferred, and a share refresh still outdates a mirror under those versions.

## Tests

`state.QuorumOfKeysOutlastsADayBeforeVersion3`, with 4, 5, 7, 8 and 11 members
