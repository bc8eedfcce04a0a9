# A call across a recovery with a loss never completed

Found by an independent tester of restores.

## Symptom

`cert issue` started during the outage, and timed out with "no quorum" after the cluster had served for 71 s.

## Cause

Its sequence number claimed more entries than the recovered log had. Replicas refuse that as temporary, so the client sent the same bytes again.

## Fix

Under state version 3 [the log is padded](../../padding-after-a-loss.md), and the request is refused as superseded. Released clients then sign it again too. Under earlier versions the call ends at once with an unknown outcome. Signing it again there lost, since the first request can still commit later.

## Tests

`state.RecordLossPadsTheLogAndVoidsTheDroppedBranch`, `client.RecoveryEndsCallsThatAwaitTheDroppedBranch`

## A reply that precedes the recovery's record

A review noted that `Issue` can return a certificate which the recovery revokes, if the client lacks the record. That is no bug: the record exists only
after a key rotation, and the [runbook](../../../docs/runbooks/recovery.md#accepting-a-loss) says that a certificate in the signed range is revoked even if its
batch commits again. An identity replaces it as soon as it has the record or the CRL (`client.IdentityReplacesACertificateThatALaterRecoveryRevokes`).
