# Executing a storm of first issuances

## Problem

In the profile of a storm (storm-tuning.md), execution took 49 µs per certificate on each replica, and
garbage collection 20 more. Execution is serial and the replicas' cores are all busy, so only less work
helps. The goal was half, with the same roots.

`BenchmarkFleet` hid much of it: it has one host, whose records stay in cache, and it does not count the
collector. `BenchmarkStorm` issues 160,000 first certificates with addresses, in random order and in
batches of 600, and reports the processor time of the whole process:

    GOGC=300 taskset -c 0-3 go test ./internal/state -run x -bench Storm -benchtime 1x -hosts 1000

## Measurements

Each row adds one change to the row above. All rows ran in turn, three times, on the shared 32-core EPYC
VM at a load average of 80 to 90. Identical binaries differ by up to 25%, so the time of a single small
step is not established; its bytes and allocations are exact. The figures are per certificate.

| | Change | Commit | Processor µs, 1,000 hosts | The same, 40,000 hosts | Bytes, allocations (1,000 hosts) |
|---|---|---|---|---|---|
| A | before | 01d5fef | 37.4, 40.2, 34.3 | 45.5, 41.4, 42.2 | 6,091, 53 |
| B | a lookup ends at the first prefix that differs | 0dff4f9 | 31.7, 36.1, 33.9 | 39.0, 38.8, 32.5 | the same |
| C | updates are buffered, sorted and merged at the commit | 1f3bfdb | 29.6, 28.5, 29.9 | 37.2, 39.8, 37.4 | 6,481, 53 |
| D | no temporary buffer or Codec in `wire` | 9967277, 2ead434 | 30.4, 28.1, 28.0 | 34.2, 27.5, 32.1 | 5,472, 45 |
| E | decoded hosts cached by key | 1489189 | 29.3, 24.8, 29.5 | 28.7, 30.0, 30.6 | 5,336, 38 |
| F | hashing inside the merge; grants cached across batches | 7bebc12 | 28.6, 25.1, 24.4 | 31.4, 32.2, 31.9 | 5,213, 38 |
| G | TBS with two allocations and no time layout | 54d232a | 24.8, 28.6, 26.2 | 30.2, 34.0, 26.7 | 4,979, 33 |
| H | the table of buffered updates is reused | 2f0ac32 | 25.0, 22.5, 26.4 | 29.2, 36.4, 26.1 | 4,507, 33 |
| I | a loaded record keeps its trie key | a68106a | 21.6, 25.1, 22.0 | 34.2, 24.8, 27.3 | 4,571, 33 |
| J | a host's instances in a list, not a map | 2bd1fcb | 25.3, 24.1, 22.4 | 27.3, 25.9, 25.7 | 4,556, 33 |
| K | requests and cached hosts are prefetched | c5fd4bd | 22.4, 20.6, 18.8 | 28.7, 27.5, 22.7 | the same |
| L | prefetch stops where the key leaves the trie, and loads the displaced hash | 5f67f54 | 21.1, 21.2, 22.4 | 30.0, 30.8, 20.6 | the same |

D was timed with my own version of the pooled buffer, and 9967277 landed in its place. K and L also ran at
the same time, on four cores each and swapped in each round, so that both saw the same load. With 1,000
hosts that gave 22.8 → 19.7, 24.1 → 20.5, 20.3 → 19.6 and 22.8 → 20.8, and with 40,000 no difference.

**The mean fell by 42% with 1,000 hosts and by 37% with 40,000, which is short of half.** The serial time
alone went from 32 to 19 µs, and from 37 to 23.

## Why these steps

- **B** was a surprise. Each request looks for its own record, of a kind that is usually absent. A crit-bit
  walk compares keys only at the leaf, and the neighbouring kind is the instances, so each request walked
  one more cold path, which no prefetch knew of. It was 7% of execution. Admission makes the same lookup.
- **C and F.** The old editor copied a path at each `Set`, walked the copies again to freeze them, and a third
  time to hash them. A batch allocates more than the 1 MB second-level cache, so each walk missed. Now 48 sorted
  keys have their paths and sibling hashes loaded together, and each new node is hashed as it is made. The name
  trie had no prefetch at all. A host that occurs twice in a batch gets one leaf.
- **E** replaces two walks and two decodings by one map lookup. The cache is exact: two functions write
  hosts and principals, and a rollback clears it. The tests replay each batch on machines with cold caches.

## What did not work

| Idea | Result |
|---|---|
| Huge pages for the heap, through `madvise` on a 3 GB allocation at start. I expected much, since the profile is all cache misses in a VM. | 46.3 and 37.6 µs against 35.8 and 45.9. I did not check that the guest got huge pages, or that its host uses them. |
| The node's pointers first, so that the collector reads one cache line | 19.9, 21.8, 19.1 against J with 1,000 hosts, but 32.6, 28.2, 29.9 with 40,000: noise. Dropped. |
| Pad a node's 102 bytes by hand and read the digest's marshalled state, to call the compression function once | 122–130 ns against 154–178 in isolation, so 3% of a certificate. It relies on the layout of that state. Dropped. |

## What is left

With 40,000 hosts a certificate changes 20 inner nodes in two tries. Those are half of the remaining
time: about 7 µs of hashing, and 3 of loading paths and siblings. The roots fix the number of hashes, and only
larger batches lower it. The rest is flat: the TBS and the entry 2.6 µs, other prefetching 2.6, records 3.

Two layouts were computed and not built. A node of 96 bytes instead of 112 needs `unsafe`, and saves 14% of the
copying. A node that holds both children's hashes would end the loads of siblings, but has 160 bytes unless the
proof encoder changes too.

## Memory

An instance takes 769 bytes of live heap, against 777 before (816 with 40,000 hosts): 448 in four nodes,
about 230 in two values and 90 in the indexes. Nothing cheap is left in that. The process is large because of `GOGC=300`. With
1,600,000 instances on 40,000 hosts, one run each, the benchmark peaked at 5.2 GB and took 44 µs per certificate,
and with `GOGC=100` at 3.2 GB and 48 µs. Both include the benchmark's own requests.
