# One source with a dropped branch ruined a new mirror

Found by an independent tester of the operator's tools.

## Symptom

The mirror stored the dropped branch, and every later run failed with "the source does not extend the mirror".

## Cause

It took the largest head of any source.

## Fix

The same as for [the log commands](operator-log-reads-dropped-branch.md).

## Tests

`mirror.LongerDroppedBranchIsNotChosen`
