# A stale answer returns to an inherited record

**Found by.** An independent tester of [the second fix of evicted stale names](hosts-fresh-sync-evicts-stale-names.md).

**How it showed.** In an outage after a short quorum, deregistered instances got NXDOMAIN and later their old address, with two current replicas reachable.

**Cause.** An inherited record of a lagging replica prevents a sync for its name, and outlives the newer answer that was derived from its service.

**Fix.** fd2bb02a is reverted. The bug that it fixed only refuses a lookup when no replica is reachable, whereas this one returns an address
that the resolver had already seen removed. Two other options were rejected without being built:

- Adding a served query to the next sync without a nonce. `Lookup` takes no lock and starts no sync, so that needs a new trigger. On a slow link
  the added names could also make that sync time out for the lookups that wait for it.
- Serving no record that is older than the resolver's own head. A name from a lagging replica would again be uncached in the next outage.

**Test.** The tester's script, `test/knownbugs/stale-answer-returns-to-inherited-record.py` at 25a86e7c, counted 91 and 80 of 100 such instances, and 0 after the revert.
