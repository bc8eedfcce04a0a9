# Storms after the arena, the pipeline and the vector code

a19bb7b4 against 846c52b0, alternately on one 32-core AMD EPYC virtual machine without AVX-512. Seven replicas of 4 threads share it with the generator of 1,000 hosts.

    GOEXPERIMENT=simd go build -o bin/ ./cmd/... && tools/fleet/measure-storm 160000

## 160,000 at once

| | Seconds | Replica, µs for each certificate | Client, µs |
|---|---|---|---|
| 846c52b0 | 9.2, 6.7, 7.1 | 158, 113, 127 | 470, 391, 398 |
| Portable build | 5.8, 5.1, 5.7 | 100, 86, 98 | 302, 279, 304 |
| With vector code | 5.0, 5.8, 5.5 | 85, 96, 89 | 282, 304, 287 |
| Renewals, one run | 6.5 | 98 | 349 |
| Two replicas killed, one run | 4.8 | 90 | 298 |
| 200,000 lookups a second, one run | 7.0 | 107 | 371 |

The vector code's gain in a storm is within the variation between runs. By itself on this machine, it takes a nonce from 11.1–12.9 to 5.7–7.1 µs, and the hash of a trie's node from 152–159 to 88–111 ns.

`tools/peers -parts storm`, in the same run and with pinned replicas, gave 33,700 certificates a second (33,000 to 36,200). step-ca gave 8,070 renewals (7,910 to 8,250) and 3,500 new certificates, in rounds of 30,000.

At 270 requests a second, in one run of 10 s each, p50 and p99 were 11 and 30 ms on loopback, 57 and 71 ms with sites 20 ms apart, and 66 and 130 ms with two replicas paused.

## Targets

| | Target | Result | |
|---|---|---|---|
| A replica's processor time at 160,000 | 0.4× | 0.71× | missed |
| The same at 1,600,000, one run each | 0.3× | 104 against 190 µs: 0.55× | missed |
| 160,000 at once | 2.5 times as fast, and 7 times step-ca | 1.3 and 4.2 times | missed |
| 1,600,000 at once, one run each | 3.5 times as fast | 59 against 108 s: 1.8 times | missed |
| Its memory | 2.5 GB | 2,366 against 4,948 MiB | met, barely |
| Serial time in any stage | 6 µs | Alone, running takes 5.5 µs and sealing 3.5. In the storm of 1,600,000, running takes about 8 and the event loop 13. | missed |
| A client's processor time | 200 µs | 287 µs | missed |

## Why

The machine is full: a storm keeps 26 of its 32 hardware threads busy, so its duration is the sum of all processor time. The targets came from a roofline with IFMA and 16 lanes of SHA-256, of which this machine has neither and Go only the second.
On a Xeon with AVX-512, in runs with two threads for each replica and other work beside them, a replica took 54 to 81 µs and a client 150 to 230.

No part dominates any more. This is a profile of the first 45 s of the storm of 1,600,000, scaled to the whole storm, in µs for each certificate:

| Part | µs | Part | µs |
|---|---|---|---|
| Merging and hashing the tries | 13 | System calls, also counted in other rows | 8 |
| Event loop | 13 | Go's collector | 7 |
| Request checks | 8 | Nonces | 6 |
| Running the rules | 8 | Compressing and writing tiles | 5 |
| Openings and shares | 8 | The arena's collector | 4 |

The designs that were tried for the rest are in [vector-code.md](vector-code.md), [executor-pipeline.md](executor-pipeline.md) and [client-verification.md](client-verification.md).
Not tried: deferring compression, snapshots and the arena's collection until a storm has ended, which trades memory for about 12 µs, and keeping requests encoded from the socket to the log.

## With larger batches and cheaper execution

91058d7f against 846c52b0, alternating three times, with [larger batches](storm-batches.md) and [cheaper execution](execution-cost.md). The first run of 846c52b0 waited 232 s for its processors.

| | 846c52b0 | 91058d7f |
|---|---|---|
| 160,000: seconds; replica µs; client µs | 15.0, 8.7, 6.8; 199, 135, 113; 689, 452, 402 | 4.5, 4.8, 3.8; 70, 78, 57; 264, 256, 219 |
| 1,600,000: the same | 116, 92, 95; 196, 164, 174; 473, 372, 386 | 45, 45, 43; 75, 76, 72; 232, 232, 219 |
