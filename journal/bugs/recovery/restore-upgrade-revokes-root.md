# Raising the state version revoked the active root

Found by an independent tester of the fixes to recoveries. It was new with [the padding](../../padding-after-a-loss.md).

## Symptom

A cluster at state version 2 had recovered with a loss and then rotated its root. After step 4 of the upgrade, the CRL listed that
root, and `openssl verify -crl_check_all` failed for every certificate.

## Cause

Version 3 records the earlier loss, and revoked each dropped index that was not an instance's certificate. Roots and the members'
certificates have log indexes as serial numbers too.

## Fix

A loss never revokes a trusted root, and keeps the members' certificates wherever it keeps the instances'. It revokes nothing if the
log has passed the dropped size and a lifetime has passed since the recovery. A lost certificate whose serial number a version 2 log
has used again stays valid, as it did before the upgrade.

## Tests

`state.UpgradeAfterALossRevokesNothingThatTheLogHasIssuedSince`, `state.UpgradeRevokesNothingOnceTheLostCertificatesHaveExpired`
