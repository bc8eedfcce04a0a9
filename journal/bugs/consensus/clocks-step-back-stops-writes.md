# Writes stopped after unequal clocks stepped back

**Found by** an independent tester of [the fix that keeps the log's time running](../membership/logtime-activates-without-new-members.md), which had caused it.

**How it showed.** Three clocks were 20 s behind the other four, within `max_clock_skew`. After all had stepped back by 50 s, no certificate was issued in the 45 s
that the test lasted. The release issued all.

**Cause.** A member whose clock is over twice the skew behind the log's time accepted only a correction, and any other only a continuation. The four
were 50 s behind and the three 70 s, so no date had a quorum until the log's time had lost 10 s, which takes 80 s.

**Fix.** A member that expects a correction also accepts a continuation, until it is four times the skew behind. A leader [follows the peer whose clock is furthest ahead](clocks-correct-leader-replaced.md),
so it proposes a correction only if every member expects one.

A lying leader could now alternate between both in its pipeline, and gain 20 s of log age each time. So a backup accepts no continuation
behind a correction that awaits execution. Once that is executed, the log's time is the wall clock's.

**Options that lost,** on paper.
- Accepting only the correction from both groups. The faster members would complain about its leader, and several views would pass.
- Accepting a continuation at any distance. A lying leader could go on dating certificates a year ahead after the clocks were corrected.

**Cost.** After the clocks step back by two to four times the skew, a lying leader can keep the log's time ahead by that much, less an eighth of the time since.

**Tests.** `sim.TestWritesContinueAfterUnequalClocksStepBack`, `ordering.TestLogTimeIsNotContinuedBehindAPendingCorrection` and `ordering.TestBackupJudgesDatesByTheLogClock`.
