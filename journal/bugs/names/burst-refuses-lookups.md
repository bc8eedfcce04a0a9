# A burst from 40,000 hosts got lookups refused

**Found by** the developers of [hedge admission](../../hedge-admission.md): 160,000 requests at once had 1.8% of lookups refused.

**Cause.** The replicas' links are full. A resolver has one sync in flight, so it is stale once two in a row take over 4.9 s.

**Attempts.** [Late hedges](liar-holds-hosts-under-load.md) left 8 to 10% refused in a smaller burst on slower links, against 10 to 14%. Overlapping syncs were not built:
at a fixed throughput, two in flight double a latency of 3 s, and then no reply is fresh.

**160,000 requests in 10 minutes** refused none of 30 million lookups, with 1,000 hosts, 300 resolvers and two liars in the second half. A run with 1,000 resolvers and
200,000 lookups a second saturated its generator, and refused 0.1% within 33 s in which the machine was overloaded threefold.

**Fix.** Hosts sync through relays, which a replica serves ahead of other resolvers, and whose cost to it is [one encoding of each batch](../../mirror-steps-and-pages.md).
A resolver whose every sync takes 3 s is still stale at times. A server now [refuses further resolvers](../../sync-overload.md) before its syncs take that long.

**Tests.** `BurstKeepsNoResolverOfARelayStale` and `SaturatedServerKeepsItsResolversFreshAndTakesNoFurtherOne` in `names` replace the expected failure, which delayed every reply by 3 s.
