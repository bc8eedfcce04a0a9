# A host refused every CRL after a recovery had dropped a change of the roots

Found by an independent tester of restores.

## Symptom

`crl --allow-stale` failed with "latest revocation list has index 86, expected at least 366" while seven members served, and a revoked host's agent kept the dropped CRL.

## Cause

The client demands a CRL that is as new as its stored bundle, whose version was a dropped log index.

## Fix

Under state version 3 [the log is padded](../../padding-after-a-loss.md), so the next CRL is newer than any dropped bundle. Under earlier versions the client stops demanding the version of a bundle that a verified recovery may have dropped, and repeats a pending fetch.

## Tests

`sim.RestoreUsesNoDroppedIndexAndRevokesTheLostCertificates`, `client.RecoveryEndsCallsThatAwaitTheDroppedBranch`
