# While the log's time stood still, a membership activated without its new members

**Found by** an independent tester of the fixes to membership changes.

**How it showed.** A leader dated one batch 28 s ahead and the later ones 28 s behind, both within `max_clock_skew`. The log's time and
age stayed the same for 56 s. In that period r8 and r9 acknowledged and failed, r5 acknowledged 10 s later, and the change activated.
The simulator then showed that stopped time also reopened [the delayed acknowledgement](loop-delayed-acknowledgement.md), at every state version.

**Cause.** The log's time never steps back, and nothing made it advance. A correct leader stopped it too, for up to the skew, if it followed one
whose clock was ahead. A leader that repeated the step slowed log age to about a third of real time, since one batch adds at most 20 s.

**Fix.** Each member has a `logClock`, which extrapolates the log's time with the monotonic clock, at 7/8 of real time.
- A leader dates a batch by the later of that and its wall clock, so time keeps running and returns to the wall clock.
- A backup complains about a proposal that is dated more than 2 s and a deadline behind its `logClock`. It refuses the proposal if it holds a step of a key ceremony.
- A backup whose wall clock is more than the skew behind its `logClock` moves its range of valid dates up by the excess. Otherwise a liar
  could put the log's time where a slow but correct backup refuses every correct leader. The range keeps its width, so no step back counts as a correction.

The `logClock` is set only to times that a quorum has accepted, and is slower than real time, so age still gains at most a constant. No rule of the state changed,
so clusters at every state version are protected.

**Options that lost,** all on paper.
- Any rule of the state alone: a leader can give one date to all batches for twice the skew.
- A millisecond of age for each batch. It helps only the votes on hosts, and gains on real time above 1,000 batches a second.
- The author's wall time in each acknowledgement. Correct clocks may differ by more than the window.
- Refusing every proposal that lags. A sudden delay of a few seconds, which is tolerated today, would then halt the cluster for eight times as long.

**Cost.** After a batch that is dated ahead, the log's time takes eight times that offset to return to the wall clock. A backup that reads old
proposals after a pause complains for a second. A leader that restarts while the log's time is ahead may be replaced.

**Tests.** `TestLogAgeAdvancesAfterABatchThatIsDatedAhead`, `TestLeaderCannotExtendTheValidityOfAnAcknowledgement` and `TestLogTimeReturnsToTheWallClock` in `sim`, and `ordering.TestBackupJudgesDatesByTheLogClock`.
