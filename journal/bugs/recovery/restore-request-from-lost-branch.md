# A request from a dropped branch overwrote a later change

Found by an independent tester of restores.

## Symptom

A request file made at size 360 was refused with "no quorum" after a recovery to size 60. Once the log had passed 360 it committed, and undid a change at index 78.

## Cause

A sequence number names a log size and no branch, so the state took a large size as proof that the author had seen the change.

## Fix

Under state version 3 [the log is padded](../../padding-after-a-loss.md) to the dropped size, and every request made at or below that size is superseded.

## Tests

`state.RecordLossPadsTheLogAndVoidsTheDroppedBranch`. Every simulated recovery with a signed loss runs `checkDroppedBranchIsVoid`.
