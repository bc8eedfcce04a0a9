# Two liars chose the kept tree, or hid a gap in it

**Found by** an independent tester of recovery, on real processes with the behaviour `offer-only-snapshots`.

**Symptom.** Five members were restored from a mirror of 359 entries. Two liars held all 759, refused every entry and served a snapshot, which all five installed. The liars then reported complete logs of 37 entries,
and `septet recover --accept-loss` planned to keep 37. Without the liars it planned to keep 759 and named a loss of two, although nobody could serve the entries from 256 on, whose certificates stayed valid.

**Cause.** A tree had to be held by all complete logs if there were at most f, so the liars alone sufficed. With no complete log, the planner ignored the gaps.

**Fix.** Each member reports how many entries it holds before its first gap. A tree rests on at most f complete logs only if no participant holds more, and the command then warns and names them.
If no participant has a complete log, the plan needs `--accept-loss`, and the command names the gap. A learner now also stores the end of its backfill at once: it did so only when idle, and a halted learner never is.

| Failed attempt | Result |
|---|---|
| Always requiring more than f complete logs | Two correct survivors beside three learners with a liar's snapshot had no recovery. |
| Requiring them unless the others have a later snapshot | Two correct survivors with a pruned log had none, since learners never take the word of so few that entries are pruned. |

**Limit.** Two survivors that claim the whole log and withhold entries looked like two that have pruned, and got only the warning. That is [since fixed](lossless-plan-keeps-withheld-gap.md).

**Rejected.** Forbidding a restored learner the snapshot of fewer than three peers. If two correct survivors have pruned beyond the mirror, that snapshot is the only way to lose nothing.

**Tests.** `planner.LiarsWithTheOnlyCompleteLogsNeitherChooseTheKeptTreeNorHideAGap`, `sim.LearnersConfirmTheLogOnceTheOnlySurvivorsServeItsTiles`
