# A replaced recovery revoked certificates that were never lost

**Found by** an independent tester of signed losses. It began with b3b8300.

**Symptom.** A recovery that abandoned two members stalled. They returned, and its replacement kept the whole log. The CRL then listed the range of the first.

**Cause.** A member accepted a recovery whose lost entries it had committed, and submitted a RecordLoss for every stored recovery.

**Fix.** A member refuses a recovery without a truncation once it has committed entries of its range that predate it, or has a later recovery that keeps some.
A member that has fetched the entries since deletes the first recovery when it accepts the second. Nobody waits for the votes on a replaced one.

The date of the second recovery's head lost as evidence, since a faulty leader can backdate a batch that follows the first. A member relies only on having seen the
head before its own log reached it. More than f correct cosigners of a backdated batch never do, so they still record the loss.

**Mistake.** The first draft still revoked: the RecordLoss requests were already queued. Until the first commit only a learner in a started view now submits one.

The first fix kept that evidence in memory, so the range was still revoked if three members restarted between the fetch and the second recovery. A member now writes it to
`returned-sizes` in its key directory before it fetches. A start uses it only while that recovery is pending and the log has the returned tree.

**Cost.** One file. The signed range is still revoked if the absent member returns, so that the first recovery completes.

**Test.** `sim.RecoveryIsRefusedOnceItsLostEntriesHaveReturned`, `sim.ReplacementOfAStalledRecoveryKeepsTheReturnedCertificates`,
`sim.ReturnedCertificatesStayValidIfMembersRestartBeforeTheReplacement`.
