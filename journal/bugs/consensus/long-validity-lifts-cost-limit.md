# A long validity lifted the limit on costly refusals

Found by an independent tester of the fixes to authority, by reading.

## Symptom

A unit test had 100 bad requests of one member examined in one batch, against 8.

## Cause

[The check of the author](../authorization/operator-replaced-admin-no-quorum.md) planned the operation outside the limit. The two fixes were written at the same time.

## Fix

A costly request's author is a member, so that check skips it.

## Cost

None.

## Tests

`state.LongValidityDoesNotLiftTheLimitOnCostlyRefusals`
