# What one request costs the state machine

## Problem

Execution is serial on every replica. The goals were 10 µs per Issue in a large batch, 100 µs for a
batch of one, replay of 100,000 entries a second, and 1,600,000 instances well under 1.5 GB.

This is the first round. [state-storm-cost.md](state-storm-cost.md) has the second.

## Measurements

`GOMAXPROCS=4 go test ./internal/state -run x -bench Fleet -benchtime 1x [-instances N]` registers N
instances of one host in batches of 1,000, then renews 100,000 at random. It excludes signature and
key checks. The 32-core EPYC VM was shared, at load averages of 20 to 100, so compare the rows with
each other. A to D ran alternately, with 160,000 instances.

| | Change | µs per renewal | Replayed per second |
|---|---|---|---|
| A | first version (dbaa0f5) | 35.6, 38.7, 37.7 | 26,100, 23,900, 24,200 |
| B | DER without allocations (ce0ca62) | 29.9, 32.4, 33.6 | 30,500, 27,700, 26,900 |
| C | address in the instance record (cf368a5) | 27.9, 27.1, 26.0 | 31,500, 34,100, 33,700 |
| D | prefetch of trie paths | 26.2, 23.5, 22.9 | 34,200, 37,400, 37,500 |

A took 26.5 µs in one earlier run at a load average of 11, so load alone moves these figures by 40%.

C is the product. It makes a renewal walk one trie instead of two, for 3 MB more at this size.

| Instances | Live heap | New | Renewal | Batch of one | Snapshot and restore |
|---|---|---|---|---|---|
| 160,000 | 123 MB | 24–31 µs | 24–28 µs | 33–49 µs | 1.8–2.4 s |
| 1,600,000 (one run) | 1,222 MB | 32 µs | 29 µs | 55 µs | 19 s |

**The batch of one meets its goal and the live heap is under 1.5 GB. Large batches and replay miss by
a factor of about three.** The live heap is not the process size: the default collector lets it double.

## What did not work

- D walked 16 paths of the trie together, to overlap their cache misses. I expected to remove most of
  the cost of lookups and of reading sibling hashes. It gained 11%, for a function in the trie with no
  observable effect, and I dropped it without committing it.
- I guessed that cache misses dominated. With 1,000 instances, which fit in cache, a renewal still
  took 18 µs. The profile of D is flat: 30% hashing and freezing trie nodes, 20% storing records, 20%
  loading and checking them, 10% the TBSCertificate, 7% the entry.
- `GOGC=400` gave 21 µs in one run, so the collector is not the main cost either.

Not tried: deriving TBSCertificates and hashing the two tries on other cores. That would shorten the
serial part and save no CPU. A 160,000-request storm needs about 4 s of execution, which overlaps
with the signature checks and threshold signing that cost several times more.

## The record layout that keeps memory down

A trie leaf costs two nodes of 112 bytes besides its value. A leaf per committed request, kept until
its expiry, would add about 370 MB after a storm of 1,600,000 (computed, not measured), with an
insertion and a deletion per request. Instead an instance record holds its latest request. That
request gets its own leaf only if another follows before it expires. Those leaves are keyed by expiry,
so the trie itself is their expiry queue.

An instance's revocable certificates are in its record too. A cap on them would refuse a service in
a crash loop, and an unbounded list would make each Issue cost more than the last. They spill into
immutable pages of 16.
