# A revoked host joined again with the token that had admitted it

Found by an independent tester of authorization.

## Symptom

A host repeated `host join` with a second usable token, was revoked, and then joined under its name with the first token. A second revocation likewise unbarred the token of the first.

## Cause

The host record had one `Token`, which every Enroll overwrote, and a new enrolment started from an empty record.

## Fix

Under state version 3 the record keeps the admitting token beside the latest one, and a new enrolment carries over the barred tokens that are still usable
(`internal/state/hosttokens.go`). The tombstone lasts while any of them is usable.

| Option | Why it lost |
|---|---|
| Bar every token created before the revocation | It refuses the usual order of work: create a token, see "revoke it first", revoke, join. Tombstones would also last as long as the group's longest token. |
| Keep every token that the name has presented | A host that repeats its join at each boot with a daily token would reach any bound, and a repeated join must succeed. |

Versions 1 and 2 do not record the earlier token, so they cannot be protected.

## Cost

32 bytes in the record of a host that has presented two usable tokens. A name with more than 32 barred, usable tokens is refused until one ends.

## Tests

`state.RepeatedEnrolmentDoesNotUnbarTheAdmittingToken`, `state.TokenStaysBarredThroughLaterEnrolments`

[A later fix](operator-revoked-host-keeps-middle-token.md) replaced this one with both options above.
