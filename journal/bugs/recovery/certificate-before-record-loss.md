# A certificate before the RecordLoss kept a lost serial number valid

**Found by** a review of [the padding after a loss](../../padding-after-a-loss.md), and shown in a unit test.

**Symptom.** After a recovery that truncated no log, a faulty leader logged a certificate in a batch that it dated before the recovery.
The lost certificate with that serial number stayed off the CRL. After a truncation the same held once the log had reached `LostSize`.

**Cause.** The state took a certificate at a dropped index for one that was carried over, and a log of that size for proof that the recovery was never applied.

**Fix.** A loss under state version 3 revokes every dropped index. The state keeps the index of its upgrade, which tells it the version of any recovery.
If the log has reached `LostSize`, the loss needs the [votes of more than f members](replaced-signers-keep-loss-unrecorded.md). A member that has
committed those indexes accepts the recovery only while its learners remain.

| Option that lost | Reason |
|---|---|
| Revoke all only while the log is below `LostSize` | Tried. A leader whose batch reaches that size evades it. |
| Backups prepare no batch before the `RecordLoss` | It drops the batches that only logs hold, and a view change can still move a batch to other indexes. |
| Compare with the hashes of the dropped branch | The key directories and the terms hold only its size. |

**Cost.** A certificate that a recovery does carry over is revoked too, if its index is in the signed range. Such a range needs `--accept-loss`,
an abandoned member or a quorum of learners. Agents and Go clients already replaced those certificates.

**Tests.** `state.CertificateBeforeRecordLossKeepsNoLostSerialValid`, `state.LossRightAfterTheUpgradeRevokesEveryDroppedIndex`,
`sim.CertificateThatOnlyTheLeaderHoldsIsRevokedByASignedLoss`, `sim.LossOfCommittedIndexesIsRefusedWithoutItsLearners`.
`state.RecordLossPadsTheLogAndVoidsTheDroppedBranch` and the history checker now expect that cost.
