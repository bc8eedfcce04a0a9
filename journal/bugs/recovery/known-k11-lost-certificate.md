# Lost certificates could not be revoked, and shared serial numbers with new ones

Found by a reading of the recovery's design, and shown on real processes by an independent tester.

## Symptom

After a restore that lacked 40 certificates, all 40 passed `openssl verify -crl_check` after `host revoke`, and 10 had the serial number of another host's certificate.

## Cause

The serial number is the log index, which the recovery set back, and the state revokes only certificates that it lists.

## Fix

Under state version 3 [the log is padded](../../padding-after-a-loss.md) to the dropped size, and the CRL lists the dropped indexes.

## Tests

`sim.RestoreUsesNoDroppedIndexAndRevokesTheLostCertificates`, `audit.ClientsResumeAfterARestoreFromALaggingMirror` in `test/`.

The latter required a CRL number below the dropped one. It still does under state version 2, and now also runs under version 3. The history checker accepts a lost certificate in a CRL.
