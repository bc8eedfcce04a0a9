# One failed request made the auditor record a signed loss as a fork

Found by an independent tester of the operator's tools.

## Symptom

After a 503 for /recoveries, an auditor with `--skip-members` wrote evidence against correct members, and repeated it at every pass.

## Cause

A failed fetch looked like a source without records.

## Fix

The auditor retries. Unless three members or all sources answer, a contradiction makes the pass incomplete and yields no evidence. The cost: without the members, a source that is down delays the proof of a real fork until it is removed from `--log`.

## Tests

`audit.UnavailableRecoveriesProveNoFork`
