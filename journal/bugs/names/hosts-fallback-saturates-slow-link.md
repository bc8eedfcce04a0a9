# Stale lookups kept a host with a slow link from becoming fresh

**Found by** an independent tester of the hosts. It is a regression of [4fec25b](stale-lookup-waits-for-timed-out-sync.md).

**Symptom.** After a 10 s stall of a 4 kB/s link, an agent that allowed stale names and got queries for uncached ones stayed stale and gave SERVFAIL.

**Cause.** Once a slow sync had started the fallback resolver, every stale miss went to both resolvers. Each hedged to seven members and abandoned
the replies after 3 s, and those replies kept the link's queue above 3 s.

**Fix.** A failed sync suspends the fallback. It keeps its cache, and takes misses again only on the conditions that start it.
A fallback that a replica's refusal has required is never suspended, since that replica may serve no other resolver.

**Cost.** The agent is fresh 5 to 12 s after the stall, against 2 to 5 s before 4fec25b. With six replicas paused, none of 144 queries gets SERVFAIL.

**Test.** `names.FailedFallbackSyncsOnlyAfterAnotherTimeout`.
