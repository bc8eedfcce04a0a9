# One leader kept a dead host in its service by stopping the log's age

**Found by** an independent tester of the log's time.

**How it showed.** A leader stopped the log's age for 56 s. An agent registered in that period and was killed, and its endpoint stayed for 59 s, not at most 30 s.

**Cause.** A vote counts only if its age exceeds that of the host's last request, and both were the same.

**Fix.** [A leader can no longer stop the log's time](../membership/logtime-activates-without-new-members.md). The endpoint then left after 21 s, as with a right clock.
Ordering votes by log index lost: it needs a new format of the vote, and would have fixed only this use of the age.

**Test.** `sim.TestLogAgeAdvancesAfterABatchThatIsDatedAhead`.
