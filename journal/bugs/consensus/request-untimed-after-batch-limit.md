# A request that a batch's limit had refused waited 10 s under the next leader

**Found by** an independent tester of [the limits of a batch](../../batch-limits.md), with the script `faulty-leader-denies-rsa-certificates`.

**How it showed.** The faulty leader was replaced within 200 ms. But in four of ten runs the certificate then took 10.3 s under a correct
leader, and nobody complained. In the simulator, a second faulty leader could ignore the request and stay.

**Cause.** There were two, and each assumed that nobody sends a refused request again soon.
- A new view carries over a slot whose head lacks a quorum, even if the new leader has executed it. That leader excluded the slot's requests from its pool
  until its next execution, which in an idle cluster is the heartbeat.
- Members do not time a request of the last 17 slots. In an idle cluster those last 170 s, and an entry replica times its own limited request only after 10 s.

**Wrong guess.** The 10 s matched that grace period, and also a client's timeout for a silent connection. The entry replicas' metrics showed the wait for a proposal.

**Fix.** The exclusion ends at once for a slot that has executed. The recent slots omit the requests that a limit has refused.

**Cost.** None for a batch within its limits.

**Tests.** `liar.TestNextLeaderProposesARequestThatACarriedOverBatchHasRefused` and `liar.TestNextLeaderCannotIgnoreARequestThatALimitHasRefused`.
