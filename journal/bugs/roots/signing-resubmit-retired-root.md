# A committed certificate request got "no quorum" once its root was retired

**Found by** an independent tester of the core.

**How it showed.** After `root retire` and a rolling restart, `Submit` of a committed, unexpired `Issue` request retried until its deadline and
reported an unknown outcome, with seven replicas serving.

**Cause.** Every answer for a certificate entry needed its threshold signature. The retired root's shares are erased, and the entry replica reported that failure as temporary.

**Fix.** If the signature fails and the entry's root is no longer trusted, the replica answers with the receipt alone, which is all that `Submit` returns.

**Option that lost.** The tester proposed that a pending `Issue` then signs a new request. That would commit one call twice, so it ends with an unknown
outcome as before, and an identity makes a new call.

**Cost.** The refusal after a failed signature waits for the committed head.

**Test.** `TestRetryOfACertificateOfARetiredRootGetsItsReceipt` in the simulator.
