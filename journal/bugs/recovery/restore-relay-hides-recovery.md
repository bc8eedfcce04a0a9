# An agent behind a relay did not learn of a recovery

Found by an independent tester of restores.

## Symptom

It answered DNS, and still delivered a lost certificate 60 s later.

## Cause

Relays supplied epoch links without the recovery records, and clients asked only replicas for those.

## Fix

Relays serve the records that they have verified, and a client asks its relay once in each epoch. Asking a replica after each new epoch lost: every host behind a relay would dial at each key rotation. A relay that withholds a record delays it until the host's next request, and under state version 3 the CRL shows the lost certificate anyway.

The first version asked only in the background. One run of the restore test then failed with a client that refused every replica. By my reading, a relay's links
had extended its dropped chain, after which the record's endorsers were no longer current in it. A client now asks before it takes a relay's links, as it does with a replica.

## Tests

`client.LinksFromARelayWaitForItsRecoveries`, `client.ClientAsksItsRelayForRecoveries`, `audit.ClientsResumeAfterARestoreFromALaggingMirror` in `test/`
