# A healthy cluster answered a replaced admin with "no quorum"

Found by an independent tester of the operator's tools.

## Symptom

`request submit` and `host list` waited 8 s and exited with 4.

## Cause

A request of a key that is no admin's may be valid for an hour only, and that check, with a temporary code, came first. A list began with a lookup, and a resolver reports a rejected key only as not fresh.

## Fix

An unauthorized author takes precedence over the validity. One refusal replaces another, so no entry replays differently. Lists and `name lookup` ask the members about the key when a lookup is not fresh.

## Cost

A lookup command that is not fresh makes two more calls for each attempt.

## Tests

`state.LongValidityDoesNotHideThatTheAuthorIsUnauthorized`, `operations.ListFilterIsCompleteOrRefused`
