# A timeout after a Conflict made a Go program send its agent's heartbeats

**Found by.** An independent tester of the [fallback at the sender limit](../endpoints/standby-crash-loop-exhausts-senders.md). No release had this bug.

**How it showed.** Programs repeated `Register` for another host's instance until their contexts timed out. Their agent was killed, and its endpoint stayed in DNS.

**Cause.** Any `Conflict` caused the fallback, and any result of it but a rejection started heartbeats for the host, even if no request was sent.

**Fix.** Only [the code `SenderLimit`](svid-ended-conflict-drops-sender.md) causes the fallback. The heartbeats start after a commit, or an unknown outcome without a rejection.

**Cost.** None. At the limit, a fallback that was sent and timed out still starts them, since it may have committed.

**Test.** `TestHostHeartbeatsNeedAFallbackThatMayHaveCommitted` in `client`.
