# `cert verify --skip-revocation` passed a lost certificate

Found by an independent tester of restores.

## Symptom

It printed "the receipt holds" for an entry that a recovery had dropped. `--allow-expired` skipped the same check.

## Cause

The receipt was compared with the current log only after the latest CRL had been fetched.

## Fix

It is compared whenever a replica answers within 2 s, which needs no quorum. Otherwise the output says that this is unconfirmed. Offline, the command now takes those 2 s.

## Tests

`audit.ClientsResumeAfterARestoreFromALaggingMirror` in `test/`
