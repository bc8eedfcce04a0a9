# The auditor was silent about a mirror from before `admin set`

Found by a reading of the code.

## Symptom

No warning said that a restore needs the former admins.

## Cause

The check covered only members and sharings.

## Fix

It also warns if the mirror precedes the current admins.

## Cost and limits

It warns even if enough of the former keys remain admins.

## Tests

`audit.SourceThatNeedsFormerAdminsIsReported`
