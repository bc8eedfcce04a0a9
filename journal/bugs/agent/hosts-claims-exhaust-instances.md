# One user's ended claims blocked every new instance of the host

**Found by** an independent tester of the agent (`hosts-claims-exhaust-instances`).

**How it showed.** After 2,700 short jobs a configured instance got no certificate, and the agent was unready.

**Cause.** The jobs had used the host's allowance, so their releases waited and kept the leases. The agent had already freed the user's slots.

**Fix.** A pending release counts toward `claim.max_instances`. The agent also counts the unexpired certificates of ended claims, and once they reach 7/8 of the
allowance it admits only users with less than 1/64. A fixed share below 13/16 would have refused jobs before the cluster's [shortening](../../short-lived-instances.md) has run its course. The agent reads
the grant only when the least allowance no longer suffices, since that dials every member.

The same notice of a committed release lets `septet run` wait for it. The next run on another host used to be refused in 2 of 120 tries.

**Cost.** Claims get 429 somewhat before the allowance is used. A restart forgets the count, and then only the pending releases bound a user. `septet run` exits one commit later, or 3 s in an outage.

**Test.** `TestPendingReleaseCountsTowardItsUser` and `TestClaimsLeaveAReserveOfTheAllowance` in `internal/agent`.
