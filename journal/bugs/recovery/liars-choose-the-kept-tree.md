# Two liars chose the kept tree, or hid a gap in it

**Found by** an independent tester of recovery, on real processes with the behaviour `offer-only-snapshots`.

**Symptom.** Five members were restored from a mirror of 359 entries. Two liars held all 759, refused every entry and served a snapshot, which all five installed. The liars then reported complete logs of 37 entries,
and `septet recover --accept-loss` planned to keep 37. Without the liars it planned to keep 759 and named a loss of two, although nobody could serve the entries from 256 on, whose certificates stayed valid.

**Cause.** A tree had to be held by all complete logs if there were at most f, so the liars alone sufficed. With no complete log, the planner ignored the gaps.

**Fix.** More than f complete logs must hold the kept tree, so one of them is correct. The refusal names the claimants. Fewer suffice only if the others have a later snapshot, and hold no
more entries before their gap; each member now reports that number, and the command warns. If no participant has a complete log, the plan needs `--accept-loss`, and the command names the gap.

**Cost.** With only one or two survivors, a recovery waits until the learners have fetched the tiles that their snapshots skipped. At first it waited for ever: the tiles became durable only
when the replica was idle, and a halted learner never is. The last tile now forces that write.

**Failed attempt.** Always requiring more than f. Two correct survivors beside three learners with a liar's snapshot then had no recovery, which `sim.LiarThatSuppliesPartOfALostBranchDoesNotStallARecovery` showed.

**Rejected.** Forbidding a restored learner the snapshot of fewer than three peers. If two correct survivors have pruned beyond the mirror, that snapshot is the only way to lose nothing.

**Tests.** `planner.LiarsWithTheOnlyCompleteLogsNeitherChooseTheKeptTreeNorHideAGap`, `sim.RecoveryWaitsForTheTilesThatTheOnlySurvivorsWithhold`
