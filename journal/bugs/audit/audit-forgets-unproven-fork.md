# An auditor forgets a head that contradicts the log

**Found by.** An independent tester of the auditor.

**How it showed.** After 16 recoveries, `audit --skip-members` of two mirrors on the branches of a true fork exited with 4, and with 0 once it had only one of them.
Both lacked `recoveries.evicted`. Without any recovery, one source that is down has the same effect.

**Cause.** A pass that lacks the records of recoveries ends before `compareHeads`, and does not save the contradicting head.

**Fix.** The pass saves such a head among the unconfirmed ones, if it is authentic. A first pass replays the log for that, since the state needs a head of its own.
Boundaries are not saved this way: a later pass would take one that a recovery has skipped for a loss.

**Test.** `audit.TestHeadOfAnUnprovenForkIsKeptForTheNextPass`.
