# A fresh sync discarded the names that were cached in an outage

**Found by** an independent tester of the hosts. Before [4fec25b](stale-lookup-waits-for-timed-out-sync.md) it took a replica that is behind.

**Symptom.** Names that an agent had first answered in one outage got SERVFAIL in a second outage without any replica.

**Cause.** Only the fallback resolver cached them, and the fresh sync between the outages closed it.

**Fix.** The resolver queues the fallback's queries, and each refresh of a fresh view adds 16 that are not idle, the latest used first.
Each is sent once. Adding all in one sync was not built: on a slow link that reply could make the host stale again.

**Cost.** The transfer takes a second for 20 names, or [for 120 endpoints](marks-inherited-names-stall-slow-link.md).

**Still open.** A name is uncached if the next outage begins before its refresh, or if that refresh fails: `names.KnownBugShortQuorumEvictsNamesOfTheFallback`.
Repeating the query would not cover the outage. The fallback's view would have to outlive the fresh sync.
fd2bb02a built that, by serving the queued records until their refresh. It was reverted, because [stale answers then went back](stale-answer-returns-to-inherited-record.md).

**Test.** `names.NamesOfTheFallbackStayCachedAfterAFreshSync`.
