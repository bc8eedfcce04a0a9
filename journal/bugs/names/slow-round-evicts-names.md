# A slow round of a relay made all its hosts evict their names

**Found by.** Reading what a resolver concludes from a latency.

**How it showed.** While a relay's rounds took 0.7 s, a resolver evicted 30 of its 31 names. Each name that is used again then costs a sync, at the moment when the replicas are slow.

**Cause.** A resolver blames its own link for a sync of over a second, unless the server has lengthened the interval. A server did that only for the wait for a worker, and not for the wait for a round.

**Fix.** A server that has held a sync for over half a second asks for at least 1.2 s. Adding the whole wait to the interval would have sent the resolvers to the replicas sooner, and a new field would not reach hosts of state version 3.

**Test.** `TestSlowRoundsOfARelayEvictNoName` in `internal/names`.
