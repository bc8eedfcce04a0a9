# A source that went down during `log mirror` destroyed `snapshot.first`

Found by an independent tester of the fixes to mirrors.

## Symptom

The run exited with 0, and a new audit then started 350 entries later.

## Cause

The check of a stored snapshot fetches tiles, and any failure counted as "unusable". That was harmless while the only snapshot was meant to be replaced.

## Fix

A check that cannot tell fails the run. A first snapshot that a gap makes unusable is kept as `snapshot.first.<size>`, and returns if the gap is filled.

## Cost

One more file for each gap.

## Tests

`mirror.OutageOfTheSourceDoesNotReplaceTheFirstSnapshot`
