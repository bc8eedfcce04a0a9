# A resumed auditor skipped pruned entries if its first pass had had no quorum

Found by an independent tester of the operator's tools.

## Symptom

The second pass, after the retention, exited with 0 and raised no alert for a watched certificate in between.

## Cause

An auditor counted as new, and so might start from a snapshot, until a pass was attested.

## Fix

It is new only until a replay first reaches the head of its sources.

## Cost

An auditor whose first pass had only a stale source may need `--accept-gap`, or a new directory.

## Tests

`audit.AuditorWhoseFirstPassWasNotAttestedAcceptsNoGap`
