# A cached name was refused once a lagging replica had served another

**Found by.** An independent tester of the fixes to the name service. [An earlier fix](names-stale-answer-mixes-heads.md) caused it.

**How it showed.** During an outage with one lagging replica, the cached name of an unhealthy instance gave SERVFAIL.

**Cause.** `Lookup` chose the source of each record alone: the fallback for a derived absence, and the resolver's own view for a cached
record. `LookUpBoth` then never got one head.

**Fix.** The resolver's own view answers whatever it proves. If two stale answers have different heads, `LookUpBoth` takes both from the
fallback, also one that is cached.

**Cost.** If a lookup needs two records and the cache proves only one, both are as old as the lagging replica's head.

**Test.** `TestStalePairThatTheCacheProvesNeedsNoReplica` and `TestStalePairOfAnswersHasOneHead`.
