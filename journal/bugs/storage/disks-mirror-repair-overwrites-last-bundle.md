# `log mirror --repair` overwrote an intact `<bundle>.last` with a damaged file

Found by an independent tester of the fixes to mirrors.

## Symptom

An entry that `log get` read before the repair was "pruned" after it.

## Cause

The partial bundle was copied unverified, since readers verify it.

## Fix

Each candidate is checked against the leaf hashes, and the widest intact one is kept.

## Cost

None.

## Tests

`mirror.RepairKeepsTheIntactCopyOfTheBundleBeforeAGap`
