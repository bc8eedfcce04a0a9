# A request committed before the RecordLoss, and kept a lost serial number valid

Found by an independent tester of the fixes to recoveries. A reading of the design had found the same with a faulty leader.

## Symptom

Two survivors still watched requests from before the recovery. One led the next view and proposed them first. The new certificate at the first
dropped index had the serial number of a lost one, which so stayed off the CRL.

## Cause

Only the admission of new requests waited for the `RecordLoss`, and the state takes a certificate at a dropped index for one that a view change has carried over.

## Fix

Until the `RecordLoss` of a pending recovery has executed, a leader proposes nothing else, and a backup neither watches nor prepares another request.
After a truncation, the state also revokes the certificates that it has at dropped indexes, since a view change can carry a batch to other indexes.

| Option | Result |
|---|---|
| Put the `RecordLoss` first in every batch | Not built. A faulty leader can give it an expiry that passes with that batch. |
| Hold other requests until the padding ends | Replaced. Their entry replicas would complain during a long padding, and the state refuses them anyway. |
| Revoke every dropped index after any recovery | Not built. A recovery that loses nothing signs a size too, whenever batches were in flight, and would revoke their certificates. |
| Revoke them after any signed truncation | Narrowed to a log below the dropped size. A faulty member can log a file that was signed and never applied. |

## Limit

After a recovery that truncates nothing, a member may have executed a batch that no WAL holds. It prepares no other, so the backups must accept
one that continues their log and is dated before the recovery. A faulty leader can date its own batch so, and a view change that has lost
one batch moves the next ones. [A later fix](certificate-before-record-loss.md) revokes their certificates too.

## Cost

One call for each proposal and each watched request, which returns at once without a pending recovery.

## Tests

`ordering.LeaderProposesOnlyTheRecordLossOfAnAwaitedLoss`, `ordering.BackupPreparesOnlyTheRecordLossOfAnAwaitedLoss`,
`state.TruncationRevokesACertificateAtADroppedIndex`, `state.TruncationThatWasNeverAppliedRevokesNoCertificate`.
The history checker now requires each lost certificate on the CRL.
