# After a recovery with two survivors, the others waited for pruned entries

**Found by** an independent tester of recorded histories.

**Symptom.** The retention was raised after a pruning, and five data directories were lost. Those five then reported `lacks part of the retained log`, and `member add` stayed pending.

**Cause.** A replica skipped a bundle only once more than f members had pruned it.

**Fix.** Each member announces its first stored entry. A replica also skips the bundles before its own if one member has pruned them and no member stores any.
Every member must answer, or a quorum after `--accept-log-loss`. This deletes nothing.

**Option that lost,** on paper: accepting a snapshot that is older than the retention in its own state. That fails if the retention was lowered after the snapshot.

**Cost.** If no correct member stores the oldest entries, a liar can pass their loss off as a pruning. An auditor still checks the retention.

**Test.** `sim.TestBackfillEndsAfterARecoveryWithTwoSurvivors`.
