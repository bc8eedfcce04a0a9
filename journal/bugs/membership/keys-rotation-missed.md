# `member rotate` was lost if an earlier rotation request committed after it

Found by an independent tester of the core.

## Symptom

A partitioned member had a scheduled rotation pending. After one `member rotate` it moved to the key that had leaked, and kept it.

## Cause

Any rotation cleared the demand, and the member never saw a state in between.

## Fix

The rule of [the second demand](loop-leaked-next-key.md) covers it: a request whose author has not seen the demand does not clear it.

## Cost

One more epoch.

## Tests

`state.RotationThatPredatesARequirementDoesNotClearIt`
