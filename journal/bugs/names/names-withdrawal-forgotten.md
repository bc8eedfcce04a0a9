# A restart lost a pending withdrawal

**Found by.** An independent tester of the name service.

**How it showed.** A reload removed a service while the replicas were unreachable, and the agent then restarted. The endpoint was still in
DNS 100 s after the cluster returned.

**Cause.** Pending withdrawals were only in memory.

**Fix.** They are in `withdrawals.json` in the state directory before a reload is reported as done. A start resumes those that its
configuration does not revert. A stop no longer counts as the end of a withdrawal.

**Options that lost.** Storing every configured instance would also withdraw one that is removed while the agent is stopped. It would
release an instance that the user has handed to another program on the host, which the manual allows.

**Cost.** One file write for a reload that removes something. The reload waits at most 2 s for it.

**Test.** `TestAgentResumesAWithdrawalAfterARestart`.
