# The loss of a region saturates the relays of the others (open)

**Found by** the first run of a region's return in which every host resolved names. Earlier runs had 2,000 resolvers among 100,000 hosts.

**How it showed.** With 500 resolvers for each relay thread, 18% of all lookups were refused in `region-loss`, and a change took up to 15 s.
The refusals began with the marks, and lasted about 10 s longer than those. No answer was wrong.

    septet-fleet large --layout layout --hosts 18000 --resolvers 6000 --crl-hosts 6 region-loss    # six relays of two threads

**Cause.** A third of the endpoints of every service leave within 10 s. A temporary log of one relay showed:

| For each relay of 1,000 resolvers | Peak churn | During the marks |
|---|---|---|
| A reply | 21 kB, 0.3 ms | 60 kB, 3 ms |
| Applying the changes to the mirror | 5% of a thread | 40 to 100% |
| A round | 0.1 s | 0.9 to 2.4 s |
| Replies to hedges and other syncs with a selection | none | half |

So the relay needs 1.6 to 2 s to answer each resolver once, and a sync also waits for up to two rounds. A resolver then hedges to a second relay, which is as slow.
The rule that a saturated server takes no further resolver starts at 2,048 sessions, since it assumes the usual cost of a reply. Over half of the encoder's time is loads of hashes and headers.

**Failed attempts.** One run each on 20 machines, as refused lookups of 3.3 million. Most were discarded for the generator's lag, which concerns their latencies.

| Change | Refused |
|---|---|
| None | 611,000 |
| A relay refuses every sync with a selection while its queue is 200 ms old | 364,000. The queue is empty during a round, which is when the hedges arrive. |
| One worker pauses while the mirror is updated | 458,000 |
| Resolvers never hedge among relays (unsafe, as a bound) | 108,000, and none after the marks |
| The same with 375 resolvers for each thread | 1,433 of 2.4 million |
| On a later commit: none; with three threads on three cores | 824,000; 787,000 |
| There, a relay that has queued within 2 s takes one moving resolver for 16 replies; with three threads | 716,000; 541,000 |

The last rule failed because slow rounds make the relay's own resolvers repeat their selections, and stale ones return without a base, so both had to be exempt.
None of these is in the code. Even without any hedge, a thread serves about 350 such resolvers, so no admission rule suffices.

On that later commit, [the restart after 15 s added load](restart-loads-slow-server.md). That is fixed for caches of this size. How much of the 824,000 it explains is not measured.

**What might.** The cost is in the format: each of a resolver's 100 services changes in every sync, and so does every hash beside their paths.
[A filter of marked hosts in the resolvers](../../region-loss.md#options) would let the leaves move slowly afterwards. It needs a new signed structure.

**Test.** `TestKnownBugHedgesLeaveALoadedRelaysResolversStale` shows the part that the hedges have.
