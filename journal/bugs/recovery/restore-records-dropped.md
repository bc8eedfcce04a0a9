# A restore omitted the records of earlier recoveries

Found by an independent tester of restores.

## Symptom

After a second restore, the auditor reported a signed loss as a fork and wrote evidence against correct members.

## Cause

`log restore` never read the mirror's `recoveries`, and no peer had them any more.

## Fix

It fetches and verifies them, and stores those that precede its head. The file's format moved to `ledger`, which both packages may import.

## Tests

`mirror.RecoveriesOutliveAFailedRequestAndARestore`
