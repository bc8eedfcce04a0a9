# Catching up during a storm

## Problem

In a cold restart of the large fleet on separate machines, one replica started 8 s late. It executed 8,000 entries in 100 s, grew to 9 GB, and took 61 s for a snapshot, after which it was
500,000 entries behind again. A region then failed, and the cluster waited 46 s for it. Its metrics showed as many allocations as a healthy replica had, and 40 batches.

| Cause | Change |
|---|---|
| It [verified every proposal again and again](bugs/consensus/lagging-replica-verifies-without-bound.md), and kept the oldest decisions, not the latest | A batch more than 32 slots after the log waits unverified. Committed batches are evicted first. |
| One fetch at a time, of 3 MB at a busy source's 8 MB/s, gives about 15,000 entries a second. The storm added 20,000. | Four further ranges are fetched from other sources. |
| It took a snapshot above 500,000 missing entries, whatever the state's size. That holds two states in memory, and the skipped entries are fetched afterwards anyway. | The threshold is at least half the state's leaves. |

A replica that was that far behind did not vote, [which has changed](#when-the-quorum-waits). That cost no commit: a head needs five cosignatures, and so five members that have executed its slot. The leader is at most 16 slots ahead of that head, or 32 after a view change,
so a member that has fetched it is near enough again.

## Options for the fetches

| Option | Decision |
|---|---|
| A higher serving rate | Rejected: it protects the source's votes, and one slow source would still set the pace |
| An end index in the request | Rejected: a new message, and the requester does not know where batches end |
| Whole bundles, as the backfill fetches them | Rejected: they are proven only against hash tiles that the replica lacks |
| **Guess the starts from the last reply's length** | Built, and [later replaced](#the-fetches). The ranges overlapped by a quarter, and the old fetch filled a gap. A late, empty or wrong source was excluded until the next goal. |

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

## When the quorum waits

With two members far behind and two others down, no slot was decided. In the simulator a wait of 20 s cost 6 or 7 leaders, and lying leaders then kept the doubled timeouts.

| Option | Decision |
|---|---|
| No complaints while members announce that they lag | Rejected: two liars could announce it at will |
| Verify distant batches while they are undecided | Rejected: that takes the processors from the replay, and the deadline passes first |
| **Vote without verifying** | Built. The slots are decided, and the wait is one for a head, which the monitor already excused. |

That excuse ended with the wait, so the requests that it had delayed deposed the leader just then. The timers now stand still while no head commits for a round trip and 250 ms.
Stopping them whenever the oldest slot is that old was rejected: in an overload that is always so, and a leader could censor for ever.

A member that has restarted, or is an epoch behind, does not vote before its catch-up. If two liars pretend to make up the quorum, views still end meanwhile.
So the first message of an absent member undoes the backoff since the last decision.

### Safety argument

Agreement never depended on the check of signatures: execution makes it again, and refuses an invalid request. The check keeps a leader from wasting that time. It still does:

- A member skips it for slot `s` only if its log ends over 32 slots before `s`, and votes only if its checkpoint is at most 32 before `s`.
- Take the first such vote of a correct member. The correct signers of its checkpoint have executed that slot durably, so they never skip the check for `s`. Every quorum includes one of them.
- The checks of a batch's time and order are made as before. A batch that is dated too early is refused if it may hold a step of a key ceremony, which an unverified one may.

The backoff affects only liveness. Each member can undo it once between two decisions, so `f` liars delay the doubling by a bounded factor. No message changed, and 717bba9d takes the votes as any others.

### The fetches

The test had batches of 128 entries. A storm's have thousands, and a reply holds only whole ones, so its length varies by a factor of three and the guessed starts left gaps.
The lookahead now starts a range every three replies, and continues each from the exact end of its last reply, with the sources in turn. A liar so has two turns in six of any range.
It keeps 4 to 12 fetches unanswered, by how prompt the replies are, and 24 replies in memory. An exclusion lasts 10 s.

Rounds for 24 full replies, from six sources that each answer one fetch in a round:

| Case | Guessed starts | Ranges |
|---|---|---|
| Batches of 128 | 9 | 8 |
| Batches of 700 to 1,900 in replies of 2,560 | 19 | 10 |
| Two sources are silent | 18 | 12 |
| Two send one batch in each reply | 24 | 13 |
| Two forge entries | 9 | 10 |

A source served at 8 MiB/s while clients waited, and so exactly when the quorum did. After 0.5 s without a head its peers now share 32 MiB/s. Giving that to each was rejected: two liars could then fill a link and prolong the stall.

`STALL=450000 tools/fleet/measure-storm 520000`, alternating on a 32-core AMD EPYC VM. The stall is timed until the log has grown by 20,000 entries again.

| | ff136c21 | 0b20fbc9 |
|---|---|---|
| Stall, s | 16.8, 16.4, 16.0 | 12.7, 11.3, 9.4 |
| View changes | 4, 4, 4 | 0, 0, 0 |
| The whole storm, s | 33.8, 30.0, 29.9 | 27.8, 26.9, 22.7 |

Six later runs took 9.1 to 10.4 s. In five of them the member needed 3 to 4 s for its first goal of 70,000 entries, which was a head that had waited in its connections, and 5 s for the other 385,000.
That is 77,000 a second. The replay alone does 100,000 to 130,000 on four cores, and no more in pieces of 46,000 entries than of 5,700, so replies are not joined.

## Open

- The three changes were not timed apart. The factor of two is an estimate from 30 s for a snapshot of 3.3 million leaves.
- A replica that is far behind still becomes leader in its turn, and costs a view change.
- Nothing slows a storm for a member that the quorum does not need, since liars could claim to lag. That member catches up only as far as its replay is faster.
- The client verifies a snapshot's chunks one at a time. A restart from disk uses all cores.
