# Tries in an arena

## Problem

With 1,200,000 instances, Go's collector took 60 of a replica's 180 µs per certificate. An instance was 830 bytes behind 7.4 pointers, and every
collection followed all of them, a cache miss each. The other garbage of a request, 15 kB, decided how often. [Unscanned blocks](large-state.md#trie-blocks)
had gained 9%. A prototype with nodes outside the heap cut the collector to 12 µs, and an insertion from 17.7 to 5.5 µs, but it freed nodes after a
fixed time. A reader that is slower than that gets a wrong answer, and about a hundred places hold a `View`.

## When a node is freed

| Option | Why not |
|---|---|
| After a time or a number of versions | A paused reader reads another node's bytes. |
| `Pin` and `Unpin` in the callers | A missing `Pin` is a wrong answer, and a missing `Unpin` a leak. Every closure on the event loop would need both. |
| Epochs: free what is older than the oldest pin | One snapshot download retains all garbage since its start. It also needs one line of versions, and a rollback, a proof and a replay each branch. |
| Reference counts | Exact, but each copied node increments a sibling and later decrements it, cold: about 34 misses per certificate, on paper. |
| Subtrees of 16 leaves as immutable byte strings on Go's heap | It needs no `unsafe`. But 15 s of name versions would each hold their own 4 kB copies: over 1 GB in a storm, on paper. |
| **Mark and sweep from weakly held pins** | Chosen. |

A `Trie` is a root and a pointer to a small Go object, its pin. The arena has a weak pointer to each pin. So holding the value is the
pin, no signature changed, and a slow reader retains one version, as before. The arena's own collection is cheap for three reasons. Only trie garbage
starts it, about a tenth of a request's. It reads no leaf, since a page holds either branches or data. And nodes are immutable, so marking needs no barrier.

Two races needed care. An allocator owns its pages until it has registered its root, and a collection sweeps no page that had an owner at its start.
A pin can be derived from another that then dies, so the dead are dropped first, and the roots are listed afterwards under the mutex.

What remains unsafe is inside `internal/state/trie`: each exported function must keep its pin alive up to its last read. Values therefore leave it only as copies, and a
`Node` carries its pin. The race detector cannot see that Go's collector orders a read before the reuse of its memory, so in race builds `KeepAlive` states that order. It then reports exactly the reads that no
`KeepAlive` follows. Deleting the one in `From` crashed the differential test on a poisoned node, and deleting the one in `Apply` gave a race report.

One caller had depended on addresses: the resolver recognized an unchanged endpoint by `&value[0]`. With copies that is merely slow. Had values aliased reused memory, it would have been a stale answer.

## Layout

An inner node is one cache line: two 32-bit references, the leaf count, the depth, the hash and 16 bytes of key. One below 128 bits, as inside a
service, has 80 bytes. A leaf has 80 and its value. Pages are Go allocations without pointers, not `mmap`. So the race detector, `GOMEMLIMIT` and every platform see them, and
regions of 4 MiB or more ask for huge pages. The cost is that they count as live heap, so the replica's headroom now leaves them out.

## Indexes

The lists of keys by host and by service kept stale keys until they were half, and then read and decoded every record on the executor. For a service of 100,000 instances that is 200,000 lookups in one
batch. They are now linked lists of additions and removals in one array, which cancel without reading a record. Timers are a 4-ary heap in blocks, so growth copies nothing.
Keys of 8 bytes would save about 100 MB at 1,600,000, but each use would then be a scan through the executor's overlay. Not built.

## Measurements

One 32-core AMD EPYC VM, seven replicas of 4 threads: `tools/fleet/measure-storm 480000`. The versions alternated, each on top of the last. In the first
two rounds the VM waited for its host for a fifth and a seventh of the time, so the third is the one to compare.

| Version | Replica µs per certificate | Seconds | Peak MB |
|---|---|---|---|
| Before, f5a1900a | 165, 194, 130 | 28.5, 49.8, 22.7 | 2,008, 1,856, 2,101 |
| [Fastest compression](log-compression-level.md), 9809c6bf | 140, 158, 130 | 24.5, 32.7, 22.3 | 2,105, 1,959, 2,192 |
| Arena, parallel merge and the new headroom, d86a6e83 | 104, 120, 104 | 19.7, 24.1, 19.4 | 1,273, 1,299, 1,410 |
| Hashing by level and the indexes, 6d6cc6a6 | 186, 101, 108 | 75.7, 19.5, 20.2 | 1,199, 1,265, 1,381 |

The arena saves a fifth of the processor and a third of the memory at this size. The last row shows no gain beyond the noise: this build has no vector code, and a storm removes no key.

`BenchmarkUpdate` on one core, while other benchmarks used others: µs per update of 1,600,000 leaves, three runs.

| Version | Batches of 10 | Of 500 | Of 4,000 |
|---|---|---|---|
| Pointers, f5a1900a | 12.5, 17.0, 13.3 | 11.6, 10.2, 9.9 | 9.2, 9.3, 9.6 |
| Arena, d86a6e83 | 6.9, 6.7, 5.5 | 5.1, 5.6, 4.2 | 3.3, 4.3, 4.2 |
| Hashing by level, portable | 7.1, 7.1, 7.6 | 5.5, 5.9, 5.7 | 4.5, 5.6, 4.5 |
| The same with `GOEXPERIMENT=simd` | 6.8, 6.2, 6.0 | 4.8, 5.6, 4.3 | 3.9, 4.3, 3.1 |

The arena halves an update. Hashing by level is a loss of about a tenth in the portable build, and on this processor the vector code only wins that back. I had expected a gain of a third. It stays
because releases use the vector code, and the lanes hash twice as fast on Sapphire Rapids. No run has shown that gain in the trie.

One storm of 1,600,000 with the vector code, on a busy host and beside another benchmark, took 93 s and peaked at 2,558 MB. Its shares of a replica's processor time:

| Work | Share |
|---|---|
| Merging and hashing both tries | 12.4% |
| Lookups | 2.8% |
| Go's marking; the arena's collection | 2.5%; 1.8% |
| Compression | 3.6% |
| Snapshots | 3.3% |
| Indexes | 1.2% |

Marking had been 29%. With the collectors that cheap, the headroom then went from 300 to 200 MB and the trigger from a tenth to a fourteenth. That should save about 170 MB, and was not measured alone.
Two fifths of a merge are hashing, and most of the rest is cache misses on siblings and on reused slots. Go has no prefetch instruction for a store. [execution-cost.md](execution-cost.md) has the later changes.

A lookup now compares one word per level above bit 64. In three noisy profiles of an audit, `Get` went from 0.37, 0.23 and 0.31 s to 0.26, 0.36 and 0.19, which proves no gain.

## What I got wrong

- **A pin of 8 bytes.** `weak.Make` walks a list of the weak pointers in the object's span, and a span held 1,024 pins. With one certificate per seal that was 11% of an
  audit. At 256 bytes, an audit took 47.8 and 47.4 µs per entry against 51.5 and 52.2, on a busy machine.
- **Vector code made scalar hashing 13 times as slow.** With `GOEXPERIMENT=simd`, Go 1.26's asynchronous preemption restores the 512-bit registers without `VZEROUPPER`, and the standard
  library's SHA-256 mixes SSE and VEX instructions. Updates in batches of 10 took 131 µs, and 10 with `GODEBUG=asyncpreemptoff=1`, on Sapphire Rapids. See [vector-code.md](vector-code.md).
- **One trigger for all loads.** A tenth of the heap's goal left a quarter of the arena as garbage under steady churn. A collection now starts at a fortieth once 16 times
  the duration of the last one has passed.
