# `septet run` replaced an endpoint that preceded its first entry

**Found by** an independent tester of the recorded limits (`listed-claim-replaces-endpoint`).

**How it showed.** `name register` committed while the agent generated the claim's key. The claim replaced that endpoint, and removed it at its end.

**Cause.** The check was a lookup, and the Issue had no condition.

**Fix.** The state machine decides, with an [exclusive Issue](../../exclusive-claims.md).

**Cost.** It needs state version 5.

**Test.** `TestOnlyAnExclusiveIssueTakesAClaimedInstance` in `internal/host/reconcile`, and `TestExclusiveIssueMayOnlyRepeatARegistrationThatAnotherAuthorShares` in `internal/state`.
