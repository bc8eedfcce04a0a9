# Behind a relay, a new resolver refused after 5.7 s

**Found by.** An independent tester of the name service.

**How it showed.** With three replicas down, new agents on a host with a relay gave SERVFAIL after 5.7 s, beyond a stub resolver's timeout.

**Cause.** The 3 s of `replyTimeout` began only when the sync fell back to the replicas, 2.7 s after its start.

**Fix.** If the view has expired at the start of a sync, the relays get 1.5 s, and waiting lookups are refused 3 s after the start. The sync
goes on.

**Cost.** A resolver without a fresh view turns to the replicas 1.2 s sooner.

**Test.** `TestNewResolverBehindARelayRefusesWithinThreeSeconds`.
