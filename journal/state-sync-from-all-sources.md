# State sync from all sources

## Problem

- Refusals of entries were counted per reply. One liar sent six, and a replica that was two entries behind
  downloaded a snapshot from it, slowly. With one other member down, nothing committed for 35 s.
- One timeout of 500 ms restarted a download, so at 6 Mbit/s it never ended. Chunks were designed to be the same
  from every source, but each source offered its own head, so no second source had the state.
- Backfill had one request outstanding, and compressed under the store's lock. A membership change now waits for it.

## When to download

More than f distinct members must refuse, after each source has had a turn. That alone is not enough: two liars
and one correct member that is still backfilling make three. So the download no longer blocks replay, and whichever
reaches the goal first ends the other. That also makes it harmless to download on one refusal after 2 s without
progress, which a cluster with only two holders needs.

## One state at several sources

Only the last was built.

| Option | Why not |
|---|---|
| All replicas keep the state of every Nth slot | Not every seal gets a signed head. |
| All replicas keep the states of the last second | It costs memory in every storm, for a rare event. |
| **Ask all for an offer and take the largest; each keeps its later states until the choice arrives** | Chosen. It costs nothing while nobody downloads. |

A chunk's cursor is known only from the chunk before it. A request therefore names the last verified cursor and a number
of chunks to skip, in a window of 12. A list of cursors would have been one more thing for a liar to forge. A source
duplicates another's request only if it has no other work and that request is 200 ms old.

## Measurements

Seven processes on loopback, on 32 cores at a load average of 40 to 85. One restarts with an empty data directory,
and the others hold 2,000,000 entries from `logbench graft`. The versions alternate.

| Seconds from the start until no tile is missing | Run 1 | Run 2 | Run 3 |
|---|---|---|---|
| One source at a time | 37.7 | 22.8 | 16.8 |
| Six sources, verified and compressed in parallel, 32 MiB/s each | 4.5 | 4.0 | 3.0 |

The parts were not measured apart, and the runs are about as long as the 4 s burst that precedes the rate limit.
Entries and hashes are about 500 MB on the wire, so this is 110 to 170 MB/s, about the speed of a 1 Gbit/s link. Sending
the stored zstd frames and deriving the leaf hashes would save about 45% of those bytes, and is not built.

In the simulator, with all sources behind one link of 6 Mbit/s, issuance resumes 2.4 s after the start of a fifth member that
needs a state of 4,000 instances.

## What I got wrong

- **Idle sources took tiles in the order of their IDs.** A liar that refused quickly got the same tiles at every poll, and the
  correct sources skipped them as assigned. Three existing tests with liars failed. The source that was asked longest ago now chooses first.
- **The largest offer is safe only if a correct member was asked.** A liar that announced itself first was the only one asked, offered
  a state that the others had dropped, and sent a chunk every 1.8 s. A download now restarts once more than f later sources refuse it.
- **Charging peers by the byte.** A request that skips past the last chunk walks the trie and gets an empty reply. A peer
  now also pays four times the time spent on its replies.
- **A snapshot that did not replay was unusable for good.** After a cold restart it could be the only one, and lacked only tiles that
  the backfill then fetched. The minimum size is now derived from the missing tiles.

## The rules as built

A replica that is behind fetches whole batches from its peers in turn, each with a consistency proof
to a committed head. For a long gap it asks up to four more peers for the next ranges. While it is more than 32 slots behind a proposal, it neither checks its requests nor votes for it.
It fetches a snapshot instead if it lacks more than 500,000 entries and more than half as many as its state has leaves, or if its state cannot be
rebuilt. It fetches both if every source has had a turn and more than f have refused the entries, or one has and
the log has not grown for 2 s.

If at most f peers announce a head, its entries may be lost. Only a learner then takes its snapshot, and a member that has its data replays.

For a snapshot it takes the largest head that its peers offer, and fetches different chunks from all of them. Each
chunk is proven against that head's seal, so a failed source costs only its own chunks. If the replica's own log is
longer than the snapshot's, it replays the rest. It then votes, and [backfills](../docs/storage.md#backfill) the history.
A member of a pending membership takes no step in the key ceremony until it holds the retained log. While the acknowledgement
of a new member may count, it takes no snapshot that would skip a bundle.
The same mechanisms [repair](../docs/storage.md#damage-and-repair) damaged tiles and snapshots.
