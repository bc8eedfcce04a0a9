# A mirror from before three address changes restored nothing

Found by an independent tester of the operator's tools.

## Symptom

`recover` failed with `r1 has 61 entries and has not caught up with 61`, and the auditor had not warned.

## Cause

The restored members dialed the mirror's addresses, so none heard a quorum. The addresses in the key directory served only to fetch the epoch chain.

## Fix

A learner that starts with a log also dials each stored address that its log lacks, and does not overwrite them while it is a learner.

## Cost and limits

The moves are lost like any other entry, so the admins repeat `member set-address` before the next restart.

## Tests

`sim.RestoreFromBeforeAddressChangesUsesTheStoredAddresses`
