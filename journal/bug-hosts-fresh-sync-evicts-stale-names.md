# A fresh sync discarded the names that were cached in an outage

**Found by** an independent tester of the hosts. Before [4fec25b](bug-stale-lookup-waits-for-timed-out-sync.md) it took a replica that is behind.

**Symptom.** Names that an agent had first answered in one outage got SERVFAIL in a second outage without any replica.

**Cause.** Only the fallback resolver cached them, and the fresh sync between the outages closed it.

**Fix.** The resolver queues the fallback's queries, and each refresh of a fresh view adds 16 that are not idle, the latest used first.
Each is sent once. Adding all in one sync was not built: on a slow link that reply could make the host stale again.

**Cost.** The transfer takes a second for 20 names, or [for 120 endpoints](bug-marks-inherited-names-stall-slow-link.md).

**Second fix.** A name was still uncached if the next outage began before or during its refresh. The queued records now answer stale lookups,
after the resolver's own and a new fallback's, until the fresh sync that follows their refresh. An admin recovery discards them, as does an idle resolver.
`LookUpBoth` skips them once its two heads differ, since no replica can prove a further record under their head.

**Still open.** A name is uncached if its refresh fails and a later one succeeds: `names.KnownBugFailedRefreshEvictsNamesOfTheFallback`.
Two options lost on paper. Repeating the query could make every refresh on a slow link time out. Keeping the record until it is idle would
prefer a head that a liar may have chosen to a reachable replica's, even after minutes with a quorum.

**Tests.** `names.NamesOfTheFallbackStayCachedAfterAFreshSync`, `names.NamesOfTheFallbackStayCachedAfterAShortQuorum` and `names.InheritedRecordDoesNotPreventAStalePair`.
