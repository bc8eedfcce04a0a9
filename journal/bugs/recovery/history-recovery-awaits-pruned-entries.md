# After a recovery with two survivors, the others waited for pruned entries

**Found by** an independent tester of recorded histories.

**Symptom.** The retention was raised after a pruning, and five data directories were lost. Those five then reported `lacks part of the retained log`, and `member add` stayed pending.

**Cause.** A replica skipped a bundle only once more than f members had pruned it.

**Fix.** Each member announces its last missing bundle. A replica also prunes up to its own if that precedes a completed admin recovery, one member has pruned it and no member stores it.
Every member must answer, or a quorum after `--accept-log-loss`.

**Options that lost.**
- Skipping only what precedes every member's first stored entry, which deletes nothing. Members that were restored from an old backup then waited at their gap.
- On paper, accepting a snapshot that is older than the retention in its own state. That fails if the retention was lowered after the snapshot.

**Regression.** This alone let [one liar delete retained entries](../storage/pruning-liar-deletes-retained-entries.md), so the log must also prove that the bundle has expired.

**Tests.** `sim.TestBackfillEndsAfterARecoveryWithTwoSurvivors` and `sim.TestRestoredMembersSkipAGapThatTwoSurvivorsHavePruned`.
