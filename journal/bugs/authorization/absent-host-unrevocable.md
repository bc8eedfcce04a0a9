# The released certificates of an absent host could not be revoked with it

Found by a reader of the state machine.

## Symptom

With a lifetime of five days and a `max_absence` of one, `host revoke` answered "does not exist" while a released certificate was valid. Within the first hour it succeeded, but did not bar the token.

## Cause

An absence cleared the host's token, so that it could join again, and the tombstone then expired after an hour whatever pages of certificates the host had.

## Fix

Under state version 3 an absence sets `IsAbsent` and keeps the token. The tombstone stays while the host has pages, and a revocation clears the flag, which bars the token.
Not counting such a host as absent would have been shorter, but would let a host stay enrolled beyond `max_absence`.

## Cost

A tombstone lasts up to a certificate lifetime and a day.

## Tests

`state.AbsentHostCanBeRevokedWhileItsReleasedCertificatesAreValid`
