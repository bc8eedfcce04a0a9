# With nine members, a recovery dropped entries without `LOSE` or padding

Found by an independent tester of the fixes to recoveries.

## Symptom

One site of three was down, and the six other members lost their data. `septet recover` signed no loss, and 30 lost certificates stayed valid.

## Cause

The command assumed that more than f survivors include a holder of every committed entry. That needs more than n - quorum, which is 3 of nine.

## Fix

`RecoveryTerms.MayLoseEntries` asks whether the other members are a quorum. The command and the members both use it.

Without `--out` the command also signed and submitted such a loss unseen. It now refuses if a quorum of learners has held a larger log, unless
there is a file to read or a flag that accepts a loss. Demanding `--accept-loss` lost: it truncates batches that the survivors could still commit.

## Tests

`cli.LostSizeCoversWhatAQuorumOfLearnersHasHeld`
