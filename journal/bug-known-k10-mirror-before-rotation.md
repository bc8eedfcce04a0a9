# A mirror from just before the weekly key rotation restored nothing

Found by a reading of the recovery's design, and shown on real processes by an independent tester.

## Symptom

All seven restored replicas were unreachable, and `recover` said that there was nothing to recover.

## Cause

All keys were due at one log age, and each member erased its earlier key. The restored log knew none of the new ones.

## Fix

Under state version 3 the members rotate one at a time, a seventh of the interval apart. A mirror then restores the cluster until
the third rotation after it, which is at least two days by default. The members that have rotated are abandoned and replaced.
The auditor warns about a source that is older than that, and `recover` names the cause.

A mirror of any age cannot be had together with the erasure of keys. To continue its log, a quorum of the keys of its epoch must sign the
link that ends that epoch, and released clients accept nothing else. Keys that can do so can also fork that epoch, which is what the erasure prevents.

| Option | Result |
|---|---|
| The old key signs its successor, and a recovery adopts that | Not built. Released agents could not follow such a chain, and a stolen retired key could name a successor too. |
| Keep the state at each boundary in the key directory | Not built. The entries between the mirror and that boundary would be missing from the log for good. |

The script had to pass `--abandon` for the rotated member. That copy still shows the bug in 17dd522. The expected failure in
`test/knownbugs` now waits for three rotations.

## Tests

`state.MembersRotateTheirKeysOneAtATime`, `audit.SourceThatCanNoLongerRestoreTheClusterIsReported`
