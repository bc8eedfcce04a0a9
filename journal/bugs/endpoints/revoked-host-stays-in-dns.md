# A revoked host with many leaves stayed in DNS for more than 5 s

Only unreleased code of state version 5 had this bug.

**Found by** an independent tester of the [bounded work per batch](../../work-per-batch.md), on real processes.

**How it showed.** A host with 4,000 instances of 64 tags left DNS 6.7 s after `host revoke` had returned. The manual promises 5 s.

**Cause.** Each batch ended about 42 such leases, and the leader spaces its proposals. All revoked hosts shared that budget, in the order of their keys.

**Fix.** Each batch also ends a sixteenth of the leases of every such host, whatever that costs. The same run takes 2.5 s.

**Cost.** Those 16 batches again grow with the host, each by a sixteenth of the former stall. No host can cause them.
A host whose leaves take a replica more than about 4 s to delete still misses the 5 s. With seven replicas on four busy cores,
12,000 such instances took 8.5 s, and another host's write up to 2.6 s. Since the leases end [in the order of their leaves](tagged-endpoints-leave-late.md), one run took 4.6 s, against 7.2 s without that on the same idle cores.

**Tests.** `TestRevokedHostsLeaveWithinAFixedNumberOfBatches` and `TestRevokedLeasesEndInTheOrderOfTheirLeaves` in `internal/state`.
