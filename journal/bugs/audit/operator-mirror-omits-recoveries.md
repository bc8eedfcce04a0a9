# A mirror omitted the recoveries after one failed request

Found by an independent tester of the operator's tools.

## Symptom

`log mirror` exited with 0 after a 503 for /recoveries, and an audit of that mirror reported a fork.

## Cause

A failed fetch looked like a source without records.

## Fix

The mirror asks the members if a source fails, retries until one source or three members have answered, and otherwise fails before it writes its head. It also waits for a pending record. Waiting for every source lost: one that is down would delay each run.

## Tests

`mirror.RecoveriesOutliveAFailedRequestAndARestore`
