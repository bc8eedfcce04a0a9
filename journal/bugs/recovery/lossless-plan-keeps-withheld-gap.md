# A recovery said that it kept every entry, while liars withheld most

**Found by** an independent tester of the recorded limits, with `listed-recovery-keeps-withheld-gap`. It was the limit of [an earlier fix](liars-choose-the-kept-tree.md).

**Symptom.** Five members were restored from a mirror of 60 entries. Two lying survivors served a snapshot at 700 and no tile. The admins signed "keep every confirmed entry", and no correct member could serve 640 of them.

**Cause.** The planner took two members' word for a complete log, since the others could not tell withholding from pruning before the recovery.

**Fix.** They can: the proof of expiry, which ran only after a recovery, needs no recovery. A member now proves it whenever a source claims to have pruned a gap, and reports its log as complete if only proven entries are missing. It still deletes nothing before the recovery. A lossless plan needs three such members, of which one is correct.

**A first attempt** deleted the rule for fewer sources altogether. That repeated a failure of the earlier fix: two correct survivors, beside three members with a liar's snapshot, had no plan, since abandoning the survivors leaves no quorum. So that rule remains for `--accept-loss`, and its plan is always marked as a loss.

**A regression.** The proof at first kept its old condition that no member claims to store the gap. An independent tester of this fix showed with `fix5-liar-blocks-lossless-recovery` that one such claim then blocked every lossless recovery of a pruned log. Only the deletion needs that condition. `sim.LiarsCannotBlockALosslessRecoveryOfAPrunedLog` covers it.

**Cost.** With two survivors, `recover` waits until a third member has the whole retained log.

**Impossible.** Entries that only liars hold cannot be recovered.

**Tests.** `sim.LyingSurvivorsCannotMakeMembersPruneRetainedEntries`, `planner.LiarsWithTheOnlyCompleteLogsNeitherChooseTheKeptTreeNorHideAGap`. `sim.RestoredMembersSkipAGapThatTwoSurvivorsHavePruned` is unchanged, and shows that real pruning still needs no flag.
