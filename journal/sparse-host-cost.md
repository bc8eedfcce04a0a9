# What a certificate of a sparse host costs

## Problem

A certificate took a replica 135 to 160 µs in a burst from 100,000 hosts, and 61 from 1,000. No single stage explains it. The profile of a first issuance on separate machines had 169 µs, of which
these grow with the number of hosts or the size of the state:

| Part | µs | Cause |
|---|---|---|
| Go's marking, sweeping and write barriers | 15 | 94 cycles of 115 ms, over a million objects of the hosts' caches |
| Request checks | 11; 24 [in a burst](where-the-time-goes.md) | Two signatures for each host, and in a burst a cache that was too small |
| Heartbeat keys | 7 | One X25519 for each host |
| The steps of the relays' mirrors | 6 | One cache miss after another |
| Dry runs | 3 to 4, and 48 for each request at peak churn | The same: six records, of which one was prefetched |

## Each change

| Change | Measure | Before | After |
|---|---|---|---|
| One cache of 262,144 verified signatures in place of two of 16,384, ebf5387d | Signatures between two requests of a host that cost no second check | 16,384 | 262,144 |
| Compare tries level by level, bff9a455 | `trie.BenchmarkChangedSince`, µs for each change, one run | 3.2 | 0.9 |
| Hosts and incarnations in blocks, keys in an array, and the index of leases by digest, cc40b0e7 | Processor ms of one collection, below | 153, 211 | 27, 25 |
| Prefetch the author's records in two rounds, bae485cb | Dry runs, µs for each fifth request, below | 5.0, 7.8 | 3.8, 5.6 |
| Both of those | All of the benchmark, µs | 24.2, 24.9 | 21.2, 20.0 |
| Prefetch the slots and keys of a column's heartbeats | `liveness.BenchmarkRowsOfLargeFleet`, µs of the event loop for each row, three times in turn | 1.38, 1.23, 1.28 | 0.64, 0.60, 0.59 |
| A filter of the recent requests, cc52d1c8 | Walks of the trie on the event loop for a request that is not logged; not timed | 2 | 0 |
| The fleet's summary prefetches each subtree once | ms for a million leaves, three times in turn | 167, 148, 158 | 114, 122, 120 |
| [Field arithmetic with AVX-512](wide-field.md) | A request's own signature, µs | 14 | 5 to 6 |

The pairs are a first issuance and a renewal, with both commits running at the same time on two cores each of a shared AMD EPYC VM:

    GOEXPERIMENT=simd go test ./internal/log/ledger -run '^$' -bench 'Storm/(first|renewal)' -benchtime 1x -instances 500000 -hosts 100000 -incarnations -batch 1000

**The signatures.** A host signs its ten requests together, but relays and entry replicas started only part of them, and the rest followed a whole round of other hosts.
That is my reading of the queues, and no trace: a fleet small enough for one machine never overflows the cache. An entry is now a salted digest of 16 bytes, so the larger cache takes no more memory.
The queues now [keep a group together](signed-groups.md) too, and the cache covers hosts whose groups are split all the same.

**The collector's** cost is for each pointer into a span that it has not touched recently. A host had 14 of those, to small objects that were allocated between garbage.
The blocks never reuse a slot, so a pointer to a removed record stays valid, and the cache empties itself when most slots are dead.

**The filter.** The event loop asks whether a request is logged when it enters a window, a pool or a watch. At peak churn those walks were 1.3 of the leader's 9.0 s on its loop, since another core has
just written the top of the trie. An entry cannot precede the log size that its request claims. So a Bloom filter of the IDs that have run since some earlier size proves absence, and
any other answer comes from the trie. Execution does not use it.
My first filters covered one renewal of every instance, and a profile of a burst showed them to have no effect: a host without a resolver claims the head of its previous certificate. They now cover over two.

**Snapshots.** After the first changes, a first issuance took a replica 117 µs, and snapshots had grown from 4.7 to 8.4 of those. A snapshot waited only while the replica itself had a backlog or long waits, and
relays now hold more of the backlog. So a log that grows by 10,000 entries a second postpones it too. That cause is an inference from the profile.

## On separate machines

A follower's profile of a first issuance of a million certificates, in µs for each, one run each. The second run, of a4576973, had quieter machines and other work on the queues and the signature,
and lacked the last three changes of the table above. Parts that no change touched, such as the tries, cost about the same in both.

| | Before | After |
|---|---|---|
| Request checks | 11.0 | 5.8 |
| Go's marking | 10.8 | 5.7 |
| Nonces | 9.2 | 2.0, for fewer nonces too |
| Heartbeat keys | 7.1 | 0.8 |
| The steps of the mirrors | 6.4 | 3.3 |
| Dry runs | 3.1 | 2.7 |
| Rules | 13.6 | 12.7 |
| Merging the tries | 17.6 | 17.1 |
| The arena's marking | 6.8 | 7.7 |
| Snapshots | 4.7 | 8.4 |
| **All of the replica** | 169 | 117 |

One run of the later 1661fbc4 had 91 µs in a follower's profile of the first issuance, with 3.3 for snapshots. In the burst with two replicas paused, **the leader's process took 84 µs and the followers'
profiles 75 to 79**, where the goal was 85. That includes the others' work on the queues and the signature: no run on an idle machine has only these changes.
The leader's parts were the event loop 18.5, rules 8.7, tries 8.1, Go's collector 7.0, nonces and shares 7.2, request checks 4.8, a snapshot 3.8, tiles 3.4 and the arena 2.5. The largest replica had 3.2 GB, as before.

## What did not pay

| Idea | Result |
|---|---|
| Collapse all of Go's heap into huge pages, four times a second | 23.3 and 16.6 µs became 21.0 and 16.5, in one pair of runs. The benchmark lacks the replica's reserve of huge pages, so a replica would gain less. Not in the history. |
| Bound the cache of hosts, and prefetch its misses | Not built. A miss takes four walks, about 2.5 µs in the serial stage, and a replay of churn would miss for every request. |
| Collect only the arena's new nodes in every second cycle | Not built. About 60% of a renewal's nodes die young, so it would save about 2 µs, for more memory. |
| Profile-guided optimization, with six profiles of the large fleet | Processes that ran at the same time on the same two cores: the burst simulator took 5% less and, in a second build, 4% more; the benchmark above from 6% less to 7% more. A build takes 140 more processor seconds. The first profile also made the compiler stop inlining `sha256.New`, so every input of `Sum256` escaped: 2 kB more for each certificate. Not in the history. |
| Mark 32 pages of the arena in step, so that more cache misses overlap | A collection of two million leaves took 95 ms against 82, in one pair of runs. Half of the time is still the load of each node. Not in the history. |
