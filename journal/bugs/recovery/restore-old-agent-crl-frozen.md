# An agent of the first release kept a dropped CRL

Found by an independent tester of restores.

## Symptom

100 s after a revocation at index 109, its `crl.pem` was still the dropped number 392.

## Cause

It keeps the stored CRL unless the fetched number is larger, and the recovery had set the numbers back.

## Fix

Under state version 3 [the log is padded](../../padding-after-a-loss.md), so CRL numbers keep growing. For earlier versions, the documented remedy now also deletes `crl.pem`.

## Tests

`sim.RestoreUsesNoDroppedIndexAndRevokesTheLostCertificates`
