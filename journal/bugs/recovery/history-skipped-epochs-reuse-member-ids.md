# A recovery to before a reverted addition reused member IDs

**Found by** an independent tester of recorded histories, who added two members, removed them, and restored an earlier mirror. The release does not have it.

**Symptom.** The members accepted the recovery, though the runbook said that they refuse one to before any membership change. The next member got ID 8 again.

**Cause.** The last sharing is among the members of the restored log, so it can be restored. That log does not know the lost IDs.
If the recovery skips epochs, the epoch chain keeps them, and so had two members with one ID.

**Fix.** A `LostEpochsEntry` carries the highest ID of the chain, and the state continues after it. The auditor checks that value.

**Not changed.** The recovery is still accepted, since a refusal would force a new genesis on a cluster that can sign.
For one that skips no epoch, see [its own file](recovery-without-skip-reuses-member-id.md).

**Test.** `sim.TestRestoreFromBeforeARevertedAdditionReusesNoMemberID`.
