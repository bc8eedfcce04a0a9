# One member could revoke kept certificates with a loss that was never applied

**Found by** a review of [replaced recoveries](loss-replaced-recovery-revokes-kept.md), and shown in a unit test.

**Symptom.** A lying member logged a signed recovery that the others had refused or replaced. The CRL then listed the certificates that the log has in its range.

**Cause.** While the log was below `LostSize`, one RecordLoss opened the loss.

**Fix.** A loss that would revoke a certificate of the log needs the votes of more than f members. A batch with a vote logs no scheduled CRL, whose number the dropped branch may have used.

Requiring votes once the log has passed the kept size lost: a null batch does that in an ordinary recovery, which revokes nothing that is kept.

**Cost.** A recovery that carries a certificate over takes f more batches. Each vote scans the instances once. A liar can still pad the log with such a file if the range has no certificate.

**Tests.** `state.OneMemberRevokesNoCertificateWithALossThatWasNeverApplied`, `state.LossVoteUsesNoDroppedCRLNumber`.
