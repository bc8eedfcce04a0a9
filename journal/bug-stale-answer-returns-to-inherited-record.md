# A stale answer returns to an inherited record

**Found by.** An independent tester of [the second fix of evicted stale names](bug-hosts-fresh-sync-evicts-stale-names.md).

**How it showed.** In an outage after a short quorum, deregistered instances got NXDOMAIN and later their old address, with two current replicas reachable.

**Cause.** An inherited record of a lagging replica prevents a sync for its name, and outlives the newer answer that was derived from its service.

**Status.** Open.

**Test.** `test/knownbugs/stale-answer-returns-to-inherited-record.py` is an expected failure.
