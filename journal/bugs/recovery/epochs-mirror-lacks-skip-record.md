# A restore lost the record of a skip, and new auditors reported a fork

Found by an independent tester of the recovery across key rotations.

**Cause.** Only the complete record explained a boundary that the log lacks. A mirror that was updated while the record was pending had just the padding.

**Fix.** A record is lost only through a later recovery, whose admins sign a tree with that padding. The auditor accepts that signature, and still warns.
This also covers a record that 16 later ones have displaced.

Approvals in the `LostEpochsEntry` were not built. The members pad without consensus, and may each hold another subset of them.

**Cost.** If a colluding quorum skips epochs and the admins later sign a recovery of that log, a new auditor only warns.

**Test.** `audit.LaterRecoveryApprovesASkipThatHasNoRecord`
