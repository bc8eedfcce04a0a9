# A fresh sync discarded the names that were cached in an outage

**Found by** an independent tester of the hosts. Before [4fec25b](stale-lookup-waits-for-timed-out-sync.md) it took a replica that is behind.

**Symptom.** Names that an agent had first answered in one outage got SERVFAIL in a second outage without any replica.

**Cause.** Only the fallback resolver cached them, and the fresh sync between the outages closed it.

**Fix.** The resolver queues the fallback's queries, and each refresh of a fresh view adds 16 that are not idle, the latest used first.
Each is sent once. Adding all in one sync was not built: on a slow link that reply could make the host stale again.

**Cost.** The transfer takes a second for 20 names, or [for 120 endpoints](marks-inherited-names-stall-slow-link.md).

**The remainder.** A name was still uncached if the next outage began before its refresh, or if that refresh failed.
fd2bb02a served the queued records until their refresh. It was reverted, because [stale answers then went back](stale-answer-returns-to-inherited-record.md).

They are served again now, with the rule that fd2bb02a lacked: before the resolver or a later fallback publishes a view, it drops each inherited record whose query that view can answer,
also by derivation. A record is therefore served only if no newer answer to its query has been possible. Serving it only after a failed sync was not built: each lookup would wait 3 s.

**Tests.** `NamesOfTheFallbackStayCachedAfterAFreshSync`, `ShortQuorumKeepsTheNamesOfTheFallback` and `StaleAnswerNeverReturnsToAnInheritedRecord` in `names`.
