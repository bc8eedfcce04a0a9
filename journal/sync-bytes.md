# The bytes of a sync

## Problem

At 270 name changes a second, a resolver of 100 services received 9.3 kB/s although it synced only every 2 s. The goal is 2.5 kB/s at
0.8 s, with one verification path. [Signed digests](signed-digests.md) had reached that with a second path, and were removed.

## Roofline

40,000 resolvers at 0.8 s are 7,100 syncs a second at each replica. A link of 40 MB/s allows 5.6 kB a sync, and the goal 2 kB.

| Part of a sync at 270 changes a second, in a running fleet | Bytes |
|---|---|
| Head, attestations and the nonce's path | 1,400 |
| The delta: about 135 hashes of subtrees that changed and that the resolver does not hold | 4,800 |
| Of that, the resolver's own changed endpoints, about two | under 50 |

So a resolver pays for the changes of others. I expected packets to be the next limit. They were not: without changes, a 4-core
replica served 5,700 syncs a second with half a core and 8,500 with 0.7, and its round trips did not grow.

## Options

`go run ./tools/syncmodel -alternatives`, as of 846c52b0, estimates them on the real trie. The figures are kB/s at 0.8 s, **without the header's 1.75**.

| Changes a second | Proofs, packed | Idle names in every fourth sync | Tree of the changed services | List of all changes |
|---|---|---|---|---|
| 15 | 0.51 | 0.78 | 0.23 | 0.11 |
| 270 | 5.95 | 5.03 | 4.89 | 1.51 |
| 270, creating 8,100 instances | 6.17 | 5.84 | 5.23 | 4.07 |
| 3,000 | 20.0 | 11.6 | 19.7 | 17.5 |
| 8,000, creating 160,000 | 33.1 | 19.0 | 32.1 | 44.2 |

- **Refreshing idle names every 3.2 s** refuses and delays no lookup. But the busy names are the large services, which change in every
  interval, and cost grows only with the logarithm of the rest. It needs two partial tries, and most changes would take 3 s.
- **A signed tree of the changed services** gains little, because a delta already is that tree: an unchanged subtree costs one bit.
- **A list of 3-byte fingerprints of all changes**, with paths only for the resolver's own, is the only large gain. It gives 3.3 kB/s with the header, and
  loses in a burst. It cannot move a sample's window, which needs unchanged leaves, so proofs would remain as a second path.
- **Aggregate signatures.** By calculation, half-aggregation saves 0.3 kB/s and two threshold signatures 0.65. A head would no longer show its cosigners.

None reaches 2.5 kB/s, so none was built. **The goal is met at 15 changes a second and missed at 270.**

## What was built

**A packed format** (a54c11c). The traversal, the hashes and their check are those of the plain format. A node omits what both
sides know, so an inner node takes about 3 bits instead of up to 20 bytes. An endpoint is coded against a neighbour that both hold: about 20 bytes for a new one and
5 for a new address, instead of 65.

| Model, with the intervals of that time; kB/s | Before | Packed |
|---|---|---|
| 15 changes a second | 2.39 | 2.25 |
| 270, at 2 s | 5.45 | 4.77 |
| Largest service redeployed | 2.77 | 2.43 |

On separate machines, 40,000 hosts at 270 a second received 5.7 kB/s instead of 9.3, at shorter intervals. That case creates only 8,100
instances, so a resolver holds far more of the changed endpoints than in a running fleet.

It costs processor time: in a burst with 1,000 hosts, replies took 1.2 to 2.2 of a replica's 14 processor seconds, against 0.8 to 1.1.
A self-contained delta applies to any partial trie in the plain format. In the packed one the decoder's context depends on the base, so the first bit says whether there is one.

**[Sorting the backlog](backlog-sweep.md)** takes a burst from 35.6 to between 6.6 and 11 kB/s, without any change to the protocol.

## Processor time

`go test ./tools/syncmodel -bench .` on a busy machine, in µs for one delta. A replica on the test machines took about 170 in the second row.

| Case | Subtrees cached per pair of versions | Cached by hash, and loaded breadth first | Also loading both children (956982a) |
|---|---|---|---|
| A cohort of 400 at 270 changes a second | 42 | 45 | |
| The same, creating instances | 56 | 62 | |
| A burst; 41 if sorted | 365 | 329 | |
| Three new names | 85, 87 | 74, 67 | 54, 58, 61 |

I expected the cache to halve the last row. Most of it is cache misses on paths that no other resolver shares. Writing bits without a branch gained nothing measurable.

A resolver takes about 1 ms for a sync, which matters only to the generator. With 2,000 resolvers on 8 cores its lookups started up to 4 s late, so
**the tails of such runs are partly the generator's**. Decoding an idle name only at its next lookup, and deriving keys without allocation (b9b8ca2), took one from 40.5 to 33.4
processor seconds, in single runs.
