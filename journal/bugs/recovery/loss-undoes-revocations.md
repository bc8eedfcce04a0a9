# A signed loss undid the revocations that it lost

**Found by** a review of the manual, which stated it as an exception to the first two promises.

**Symptom.** A certificate was revoked, and all data directories were then restored from an earlier mirror. After `septet recover --accept-loss`
the CRL lacked it. Revoked hosts, instances and tokens, deleted groups and removed operators returned in the same way.

**Cause.** Only the lost entries had the revocations.

**Fix.** From state version 5 on [the control record has the latest ones](../../revocations-after-a-loss.md), and the first batch of a recovery repeats them.
Version 4 cannot, since replicas of 717bba9d must parse the record. More than 16 KiB of lost revocations remain a known issue.

**Cost.** One fsync in the key directory for each batch with a revocation.

**Tests.** `sim.TestSignedLossKeepsARevocation`, `state.TestEveryAdminOperationSurvivesALossOrIsNamedAsLost` and `internal/state/revocationhistory_test.go`.
The simulator's checker and the history checker now require a lost revocation in the CRL.
