# Members that were restored from a mirror had no replay start

**Found by** an independent tester of recorded histories.

**Symptom.** The retention had been lowered and raised again. After a restore all seven reported a missing snapshot, and the margin was -5.

**Cause.** `log restore` stored all the mirror's entries, but only its recent snapshot, which was younger than the raised retention.

**Fix.** If the restored ledger has no replay start, `log restore` also stores the oldest snapshot on offer. If that is none either, it prunes the entries before it,
which nobody could replay. The log proves that a retention allowed that.

**Cost.** One more snapshot to read, in that case only.

**Test.** `mirror.TestRestoredLogHasAReplayStartAfterALoweredRetention`.
