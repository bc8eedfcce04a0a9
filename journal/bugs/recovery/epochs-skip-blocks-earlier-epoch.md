# A pending skip blocked its replacement for the mirror's epoch

Found by an independent tester of the recovery across key rotations.

**Symptom.** The only rotated member failed while the skip was pending. A recovery that abandoned it was accepted and never completed.

**Cause.** The first record stayed pending, so the members took the lost link again and entered its epoch without the padding.

**Fix.** A truncation deletes the pending records that skip its epoch. The member refuses them afterwards, since the log reuses their epoch number.

**Test.** `sim.PendingSkipIsReplacedByARecoveryForTheEpochOfItsHead`
