# The cost of all that follows the ordered batch

## Problem

In a storm of 1,600,000, the tries, the rules, the log and both collectors took about 45 of a replica's 104 µs for each certificate, and the machine was full. The goal was half of that. **It was missed: the gain is 12 to 19%.**

A whole storm varies by more than most changes gain. So `BenchmarkStorm` of the ledger runs only these stages, with a replica's heap goal, its 15 s of name tries, its tiles and its snapshots:

    GOEXPERIMENT=simd go test ./internal/log/ledger -run '^$' -bench Storm -benchtime 1x -cpu 4 -instances 1200000

## Each change

Processor µs for each first certificate, in batches of 640. All versions ran at the same time on one 32-core AMD EPYC VM without AVX-512, three times. Each row is on top of the last.

| Change | Runs | Own gain |
|---|---|---|
| Before, 90bc99f9 | 36.9, 30.1, 30.0 | |
| Mark the arena page by page, 0cf63650 | 36.4, 29.9, 29.8 | 0.2 to 0.6 |
| Prefetch the free slots of a page, 3dbe3997 | 37.3, 30.9, 30.3 | **a loss** of 0.6 to 1.0; removed in 77460c36 |
| Hash new nodes after 768, not 4,096, d005a1d9 | 37.1, 30.4, 30.2 | 0.2 to 0.6 |
| Fork a merge from 512 updates, not 96, 2d6a36da | 34.9, 29.2, 29.1 | 1.1 to 2.3 |
| One warm zstd table and no entropy coding, fbf47531 | 34.4, 28.6, 28.2 | 0.5 to 0.8, for the same bytes |
| Recent bundles without a pointer per entry, and no zeros after a long group, 019f4604 | 34.4, 27.8, 27.7 | 0.1 to 0.8 |
| Reuse a sealed batch's buffers, 3450e2b2 | 34.3, 28.1, 27.3 | none, but 1 kB less garbage |
| Index services by a digest, so that Go's collector skips the map, 4952bc1f | 33.4, 26.6, 26.5 | 0.9 to 1.5 |
| Not kept: hash after 192 nodes | 32.8, 26.6, 26.7 | none |
| Not kept: reuse only pages with a quarter free | 32.9, 26.8, 26.4 | none, for 50 MB |

The same with `-instances 480000 -batch 2048 -incarnations`, which is how agents ask. The last column is the serial stage alone, from `BenchmarkStorm` of the state with `-instances 200000 -hosts 20000 -incarnations`.

| Change | First certificate | Renewal | Release, serial |
|---|---|---|---|
| Before, 90bc99f9 | 27.1, 30.3, 34.8 | 25.4, 27.9, 27.3 | 40.0, 44.5, 44.0 |
| All of the above, 7d80f0af | 23.6, 26.4, 30.3 | 22.2, 25.1, 23.8 | 39.4, 44.1, 43.5 |
| Snapshots through two buffers, b22099bf; this size writes none before the renewals | 24.2, 26.5, 30.5 | 22.0, 24.2, 23.6 | 38.3, 43.4, 44.0 |
| Prefetch the duplicate check and the entry's fields, and no service for a renewal, 641c0ed8 | 23.6, 26.8, 30.2 | 21.2, 23.4, 23.0 | 38.0, 42.6, 43.6 |
| A prefetch keeps its results, 901c81bf | 23.5, 26.0, 29.7 | 21.0, 23.1, 22.3 | 37.3, 44.5, 42.6 |
| A release takes its host from the cache, 226d7d0a | 23.5, 26.3, 30.2 | 20.6, 23.0, 22.5 | 34.2, 38.4, 39.7 |

Two lists of a host escaped to the heap in each encoding. Copying them only in a decoding saves 2 of the 19 allocations of a certificate in these stages, and was not timed.

The rules are the longest serial stage: 5.5 to 6.1 µs in the first table, and 6.5 to 8.7 for a first certificate and 6.0 to 6.7 for a renewal in the second. The target is 6.

One storm of 1,600,000 after the first table took 50.8 s, 89.8 µs for each certificate and replica, and 2,403 MiB. Its profile, in µs:

| Part | µs | Part | µs |
|---|---|---|---|
| Merging both tries, of which hashing is 6 | 14 | Certificates and their entries | 4 |
| Go's marking, write barriers and sweeping | 9 | Tiles | 3 |
| Rules | 8.5 | Snapshots | 2.5 |
| The arena's collector | 4.5 | Appending to the log | 2 |

Audits of 1,500,000 entries with 1,000 certificates per seal, on 8 cores and alternating, took 14.0, 9.2 and 10.1 s before these changes, and 9.8, 9.2 and 10.9 s after them. That is at least 137,000 entries
a second, and no gain: the earlier miss was on a busier machine. Encoding the name leaves outside the replay's serial stage, f450a866, is in that comparison and was not timed alone.

## What I got wrong

- **Marking in address order was four times as slow at first.** On amd64, `bits.TrailingZeros64` compiles to `BSF`, which depends on the old value of its result's register. The compiler had put the loaded node
  there, so each cache miss waited for the last. With the loads in a loop of their own it equalled the search, and rescanning a page until it is stable gave 156 to 219 ms against 261 to 378 for 4.7 million nodes. I had expected a quarter.
- **Most marked nodes are not the state's.** The name tries of the last 15 s hold 11 nodes for each certificate, so 5 million in a storm, and 350 MB.
- **Stores that miss the cache** looked like a fifth of a merge. Loading the slots first only moved that time, and added some.
- **A restore marks all that it has restored, several times.** Discounting its bytes from the trigger cut 8 collections to 2, and the processor time by 5% in one run. Not in the history.

## Designs that I did not build

| Design | Why not |
|---|---|
| An inner node in one SHA-256 block | About 2 µs, for a second hash rule, a rehash of both tries at the upgrade, and a compression function that the standard library does not export |
| A generational collection of the arena | Half of the nodes die old, and every name node outlives several collections: a quarter less marking, on paper |
| Free the nodes that an `Apply` replaces, without marking | Exact only while versions form one line. Restores, proofs and replays branch. |
| Rebuild old name tries from their updates | A stored trie every 16 batches still holds two thirds of the nodes |
| S2 in place of zstd | 0.5 against 1.7 µs by itself, for 9% more bytes and files that 846c52b0 cannot read |
| Defer tiles and snapshots for longer | They already wait for 200,000 and 800,000 entries. More would lengthen a restart, and cost 400 bytes of memory for each entry. |

## Open

- Both collectors cost in inverse proportion to their headroom, together 13 µs for 340 MB. So each 100 MB that the state saves is worth about 3 µs. Timers and key lists repeat an instance's key three times, in 112 bytes.
- A release takes 34 to 40 µs in the serial stage, with no single cause above a tenth. That bounds the replay after a restart under churn.
- A replica [reached 4.8 GB](churn-state.md#a-real-replica) after an hour of peak churn, while it retained an old state. Without that I estimate 4.0 to 4.3 GB, and over 10 s for a restart.
