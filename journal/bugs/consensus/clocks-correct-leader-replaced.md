# Backups replaced a correct leader whose clock was a little behind

**Found by** an independent tester of [the fix that keeps the log's time running](../membership/logtime-activates-without-new-members.md), which had caused it.

**How it showed.** A leader dated one batch 28 s ahead and stopped. The clock of its successor was 10 s behind the others, and five backups complained
that it dated its batches behind the log's time.

**Cause.** A leader continued the log's time only up to `max_clock_skew` beyond its own clock, and each backup required that up to the skew beyond its own.

**Fix.** The leader takes that limit from the voter whose announced clock is furthest ahead, within the skew. A false announcement can only move the date towards the log's time.

**Options that lost,** on paper.
- No limit. After all clocks stepped back by 50 s, certificates would be issued for 160 s with a start of validity in the future.
- Complaining only about a date behind the backup's own clock. A liar could again stop the log's time for the skew.

**Cost.** The leader reads six offsets for each batch.

**Test.** `sim.TestLeaderWithASlowClockContinuesTheLogTime`.
