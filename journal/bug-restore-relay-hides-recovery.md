# An agent behind a relay did not learn of a recovery

Found by an independent tester of restores.

## Symptom

It answered DNS, and still delivered a lost certificate 60 s later.

## Cause

Relays supplied epoch links without the recovery records, and clients asked only replicas for those.

## Fix

Relays serve the records that they have verified, and a client asks its relay once in each epoch. Asking a replica after each new epoch lost: every host behind a relay would dial at each key rotation. A relay that withholds a record delays it until the host's next request, and under state version 3 the CRL shows the lost certificate anyway.

## Tests

`client.ClientAsksItsRelayForRecoveries`, `audit.ClientsResumeAfterARestoreFromALaggingMirror` in `test/`
