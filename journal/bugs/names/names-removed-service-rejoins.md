# A removed service returned to DNS when its cut-off host reconnected

**Found by.** An independent tester of the fixes to the name service.

**How it showed.** A reload removed services while the host was cut off and marked down. When the link returned, their endpoints were back in
DNS for up to 30 s.

**Cause.** MarkHostUp waited for the withdrawals of Identities, but not for those of the agent's queue. After a failed attempt that queue also
slept for up to 30 s, so no request was pending when the link returned.

**Fix.** An agent that finds its host marked retries every pending withdrawal at once, and MarkHostUp waits for their Deregister requests, for at
most 3 s. The queue counts its retry delay from the start of the failed attempt, as an Identity does.

**Cost.** During an outage each pending withdrawal always has a request in flight, at most 64 for a host.

**Test.** `TestDownMarkIsClearedOnlyAfterAPendingWithdrawal` and `TestDownMarkEndsTheRetryDelayOfAWithdrawal`.
