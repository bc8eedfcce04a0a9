# A client that missed two recoveries did not repeat its lost withdrawal

Found by an independent tester of the fixes to recoveries. It was new with [the repetition's low sequence number](restore-redo-undoes-later-registration.md).

## Symptom

An agent was paused during two losses, of which the first dropped its release. The withdrawn endpoint kept resolving.

## Cause

The repetition's sequence number was below the second `LostSize`. The client took the refusal as proof of a later registration.

## Fix

The client [searches the log](restore-withdrawal-dropped-after-issue.md) after `superseded`.
Taking the largest `LostSize` was not built, since the repetition would remove a registration between the two recoveries.

## Tests

`audit.OnlyALaterRegistrationCancelsALostWithdrawal`
