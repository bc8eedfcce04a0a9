# Open: under load a liar holds its hosts' lookups and requests

Found by the developers of [hedge admission](hedge-admission.md). A loaded replica declines a hedge while it hears the host's primary. So a liar that keeps
its heartbeats leaves its hosts stale, and holds a request until the decline lapses after 15 to 22 s.

Three changes were tried, in virtual time. None was kept.

| Attempt | Gain | Why it was not kept |
|---|---|---|
| A decline lapses after 5 s if the primary refuses syncs. | The longest staleness behind refusing liars fell from 17 and 20 s to 10 and 13 s. | A saturated cluster got 4 dials of a host in 15 s, where `TestSaturatedClusterGetsTwoDialsInFifteenSeconds` allows 2. |
| Every hedge of a stale host is overdue. | Behind silent liars it fell from 11 and 12 s to 5 s. Behind refusing ones it did not change. | Lookups are still refused, and each stale host of a burst would add handshakes. That cost needs 40,000 hosts to measure. |
| A decline lapses after 5 s without a result of a request. | The request committed within 10 s of the load. | A host made 5 dials in 10 s, where `TestDeclinedDialsAreRareAndDoNotHoldARequest` allows 3. |

All three pay with dials, because a host cannot tell a liar from a correct replica in a burst. Dials are also what the burst of 40,000 hosts suffers from,
in which 1.8% of lookups are refused. That burst was not run again, and nothing was tried against it. `TestKnownBugBurstKeepsAResolverStale` shows one way in which it refuses them:
a resolver has one sync in flight, so it is stale once two in a row take over 4.9 s. Overlapping syncs would add to the queue that delays them.
One related fault was fixed: [refused requests delayed the hedges of syncs](bug-hosts-rate-limit-blocks-lookups.md). Its effect on a burst is unmeasured.

Expected failures: `TestKnownBugLiarKeepsItsResolverStaleUnderLoad` and `TestKnownBugLiarHoldsARequestAfterALoad`.
