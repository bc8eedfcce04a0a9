# A stale DNS query waited for a sync that had timed out

**Found by** a single observation of an agent in an outage, and reproduced on real processes.

**Symptom.** With `serve_stale_until` and a reachable replica, the first query for an uncached name after a pause or a restart got SERVFAIL.
With three or six replicas killed or paused, with and without a relay, 10 of 72 queries failed. None does now, and the slowest takes 4.2 s.

**Cause.** A sync with a nonce refuses its lookups after 3 s, but continues: until 4.5 s if it began at a relay, and until 9 s if its first replica
is unresponsive. A resolver has one sync at a time, so the stale lookup waited beyond the [4.5 s of a DNS query](names-stale-refusal-takes-seven-seconds.md).

**Fix.** A stale lookup that waits for such a sync starts the [fallback resolver](hosts-stale-name-from-lagging-replica.md), which sends no nonce.
Aborting the sync instead was not built: stale lookups could then keep a host with a slow link from ever becoming fresh.

**Cost.** The fallback starts in more outages. An uncached stale name then takes two syncs, and may be proven under an older head than the cached names.

**Tests.** `names.StaleLookupDoesNotWaitForASyncThatHasTimedOut`, `names.StaleLookupsDoNotAbortASlowSyncAfterUnresponsiveRelays`.

**Not a bug.** A new process that reaches only a relay gets no stale answer. [names.md](../../../docs/names.md) says that an uncached name needs a replica,
and a relay that reaches none stops serving every key within 60 s (`names.NewResolverBehindARelayNeedsOneReplicaForAStaleLookup`).
