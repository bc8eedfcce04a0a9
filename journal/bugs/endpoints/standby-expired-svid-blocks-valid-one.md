# An expired first certificate was pending for only 30 s

**Found by** an independent tester of [the fix of the default SVID](../client/client-restart-changes-default-svid.md).

**How it showed.** After a start without a quorum, a caller whose first certificate had expired got no SVID for 30 s, and then its second as the default.

**Cause.** Any error of the renewal ended the pending state, including its timeout.

**Fix.** Only a certificate or a rejection ends it, [as for a revoked certificate](standby-revocation-changes-default-svid.md).

**Options that lost.** Serving the second SVID after 5 s would give the caller another service's identity for the whole outage.

**Cost.** That caller gets no SVID until a quorum returns.

**Test.** `TestExpiredDefaultSVIDStaysPendingAfterATransientError` in `internal/agent`.

**Later.** This mechanism and its tests were removed, when [the agent stopped guessing](../../agent-refusals.md).
