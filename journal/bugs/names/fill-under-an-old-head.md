# One liar kept a mirror filling without end

**Found by.** Reading which syncs of a mirror prove that their head is the newest. It was never released.

**How it showed.** A mirror of 13 pages had started its third fill after a minute, and had never been fresh.

**Cause.** Only the first page had a nonce. A liar supplied the others under that page's head, each just before the hedge, so the fill took over 15 s. The correct replicas
then no longer retained its head. The liar refused the next sync as they did, which cost it no rank, and supplied the next fill too. A relay's 50 pages need a delay of only 300 ms each.

**Fix.** A page has a nonce if the last one is 5 s old. The head of a fill then stays within the retention, and any correct replica can continue it. A nonce on every page would add a round to each,
and make a fill for stale lookups fail at each page while there is no quorum.

**What remains.** A liar can still slow a fill, by just under the hedge delay for each page: 0.7 s at a relay, and 2 s at an agent.

**Test.** `TestLiarCannotFillAMirrorUnderAHeadThatNoReplicaRetains` in `internal/names`.
