# Catching up during a storm

## Problem

In a cold restart of the large fleet on separate machines, one replica started 8 s late. It executed 8,000 entries in 100 s, grew to 9 GB, and took 61 s for a snapshot, after which it was
500,000 entries behind again. A region then failed, and the cluster waited 46 s for it. Its metrics showed as many allocations as a healthy replica had, and 40 batches.

| Cause | Change |
|---|---|
| It [verified every proposal again and again](bugs/consensus/lagging-replica-verifies-without-bound.md), and kept the oldest decisions, not the latest | A batch more than 32 slots after the log waits unverified. Committed batches are evicted first. |
| One fetch at a time, of 3 MB at a busy source's 8 MB/s, gives about 15,000 entries a second. The storm added 20,000. | Four further ranges are fetched from other sources. |
| It took a snapshot above 500,000 missing entries, whatever the state's size. That holds two states in memory, and the skipped entries are fetched afterwards anyway. | The threshold is at least half the state's leaves. |

A replica that is that far behind does not vote. That costs no commit: a head needs five cosignatures, and so five members that have executed its slot. The leader is at most 16 slots ahead of that head, or 32 after a view change,
so a member that has fetched it is near enough again.

## Options for the fetches

| Option | Decision |
|---|---|
| A higher serving rate | Rejected: it protects the source's votes, and one slow source would still set the pace |
| An end index in the request | Rejected: a new message, and the requester does not know where batches end |
| Whole bundles, as the backfill fetches them | Rejected: they are proven only against hash tiles that the replica lacks |
| **Guess the starts from the last reply's length** | Built. The ranges overlap by a quarter, and the old fetch fills a gap. A late, empty or wrong source is excluded until the next goal. |

## Results

Rounds of 400 ms for a gap of 24 replies, in `statesync.LongGapIsFetchedFromSeveralSourcesAtOnce`:

| Two of six sources | One fetch at a time | With the lookahead |
|---|---|---|
| Correct | 25 | 10, for 34 replies |
| Silent | 70 | 18 |
| Forge entries | 37 | 13 |

`PAUSE=6 tools/fleet/measure-storm 800000` stops one replica for 6 s. One run each on a 32-core AMD EPYC VM that waited for its host for over a third of the time, so the storm was slow and the gaps small:

| | Gap, entries | Caught up after | Largest replica in the storm | A replica's µs per certificate |
|---|---|---|---|---|
| 882240f0 | 17,001 | 8 s | 4,126 MiB | 134 |
| 226d7d0a, which also has the [cheaper execution](execution-cost.md) | 10,125 | 3 s | 1,568 MiB | 112 |

The paused replica had 781 and 756 MiB when it had caught up, so the first peak came later or on another replica.

## Open

- The three changes were not timed apart. The factor of two is an estimate from 30 s for a snapshot of 3.3 million leaves.
- A replica that is far behind still becomes leader in its turn, and costs a view change.
- While the quorum needs a replica that is far behind, no slot is decided, so by the code the others replace leaders and double their timeouts until it is near. That was not measured.
- The client verifies a snapshot's chunks one at a time. A restart from disk uses all cores.
