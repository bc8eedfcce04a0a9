# The thirteenth recovery in a row did not complete

**Found by** a test of consecutive restores on real processes.

**Symptom.** The members accepted the recovery and committed requests, but none attested, so every lookup was refused. `septet status` named the quota of key rotations.

**Cause.** A recovery completes with the rotation of each learner's key. That rotation takes one of the [12 in the member's quota](../../member-quotas.md).

**Fix.** From state version 3 on, the end of a recorded loss refills every member's quota. Each loss needs the admins' signatures, so a faulty member cannot repeat that.

**Limit.** A recovery that loses no entry, or precedes state version 3, is not in the log and refills nothing. The runbook names the remedy, `septet member rotate`.
A refusal in `septet recover` was rejected, since that remedy can commit only after the recovery is accepted.

**Tests.** `sim.RecordedLossRefillsTheQuotaOfKeyRotations`, `sim.RequiredRotationsCompleteARecoveryBeyondTheQuota`.
