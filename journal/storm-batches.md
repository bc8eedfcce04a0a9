# Batches grow in a storm

## Problem

A replica's profile of a storm was flat, and I first planned a dozen small changes of under 1 µs each. Its counters showed what a profile hides: 160,000 certificates took
500 to 650 slots. The leader spaces proposals by a sixth of their commit latency, so every saving became more slots. A slot has its votes, cosignatures, fsyncs and origin
signatures, and it hashes the tops of both tries again. Its size also bounds each batch of signature checks, each signing session and each write to a host.

## Options

`tools/fleet/measure-storm 160000` on a 32-core AMD EPYC without AVX-512. The rows are one build with switches, and ran in turn three times. Slots include about 100 of the set-up.

| The leader waits 0.1 ms for each request of its last batch | Slots | Seconds | Replica, µs for each certificate | Client, µs |
|---|---|---|---|---|
| Not at all | 499, 650, 532 | 5.11, 5.78, 4.96 | 89.5, 93.9, 83.0 | 273, 292, 266 |
| Not at all, with twice the unexecuted requests | 469, 537, 571 | 5.06, 5.05, 5.39 | 87.1, 86.5, 89.7 | 279, 268, 282 |
| **Up to 60 ms** | 190, 187, 182 | 4.43, 4.15, 4.24 | 68.1, 67.0, 64.8 | 264, 254, 243 |
| The same, with twice the unexecuted requests | 227, 207, 203 | 4.37, 4.19, 4.09 | 67.6, 68.3, 65.0 | 262, 246, 251 |
| That, and turns of 96 requests for a host | 216, 214, 192 | 4.50, 4.31, 4.02 | 70.1, 67.6, 64.8 | 272, 256, 246 |
| Up to 120 ms, with twice the unexecuted requests | 180, 154, 176 | 6.80, 6.85, 6.71 | 74.2, 70.0, 65.0 | 274, 266, 254 |

The last row had three view changes in each run. So the wait is also at most a third of the leader's own deadline, which follows the same measurements as its members'.

The rule needs no threshold. At r requests a second, a wait of t collects r·t requests and causes a wait of r·t·0.1 ms, which grows only above 10,000 a second. Peak churn has 3,700.
A watched request ends the wait: a control operation, or one from a replica with a short window. So a faulty replica's large bundles delay no light load. It can send watched requests to switch the saving off.

## Smaller changes

Each is below the variation of a storm, so each has its own benchmark. Both versions ran at the same time on one core of a busy machine, on each of three cores.

| Change | Benchmark | Before | After |
|---|---|---|---|
| Request checks: a run shares its inner hashes and one lookup; no allocation for a P-256 key; no write barrier in the decoder | `state.BenchmarkVerifyRequests/32`, µs of processor time | 7.9, 8.4, 10.3; 11 allocations | 5.4, 5.8, 7.1; 6 allocations |
| Signing borrows its scratch memory | `issuer.BenchmarkCluster`, 28,000 signatures, seconds | 3.65, 3.97, 4.12; 21 kB each | 3.51, 3.87, 3.90; 15 kB each |
| An inclusion proof reads nodes by position | µs near the end of a log of 123,000 entries, in turn | 8.7, 9.0, 11.7 | 2.6, 3.3, 3.5 |
| The event loop: batches are looked up in the window alone, queues compare copied keys, a tick stops at the first request that is not due | not measured alone | 2.9 of 23 s in a profile of a million certificates | |
| The leader looks up bundled requests in the log off its loop, with prefetching | not measured alone | 10 to 13 of 45 s of its loop in that burst | |

The first, second and fourth together gave 122.8, 89.7 and 80.2 µs in storms, against 89.5, 93.9 and 83.0. That shows nothing.

## What did not pay

| Option | Result |
|---|---|
| Nonces: five limbs and five columns in registers, so that one load serves five products | The compiler spills. 445 instructions for 460 with a helper function, about 400 unrolled, and no measurable gain. |
| Nonces: the eight lanes of doubles from 3e6993b1, on a Zen 5 | 5.9 to 6.7 µs against 6.3 to 9.2. Too little for a second implementation. |
| A run as one queue element | Not built. Only the entry replica queues a request, so its queues cost a seventh of their 8 µs. What every replica does for a run is now shared: one signature, one lookup and two hashes a request. |
| Requests that stay encoded | Not built. Decoding is 1.5 µs, and the rules and the log read nearly every field. |
| No interactive lane while 128 requests of small hosts are queued, 956b11bc | Removed in the commit "Remove the bulk lane's rule for a backlog of small hosts". 160,000 certificates from 40,000 hosts cost a replica 15.5 s with it and 15.6 without, one run each. Behind relays the queue is at the relays. |

## Many small hosts

`tools/fleet/measure-hosts h5`, one run after these changes: 15.5 s of each replica from 40,000 hosts and 9.9 s from 1,000, so 1.57 times where the goal is 1.25. Both have become cheaper, the dense one more.
One replica's profile has 1.8 s of request signatures, which is 46 µs for each host. A follower checks them in batches of 64, at 26 µs and 6 for the key's square root. An entry replica checks its own
and 20,000 hedges as they arrive, nearly one at a time. FROST3 has 0.9 s and its nonces, and the collector 1.0 s.

So a replica whose load is not light now checks its arrivals every 10 ms. They then share a batch of signature checks and a bundle. One run each, in seconds of each replica:

| 160,000 certificates from 40,000 hosts | At once | Every 10 ms |
|---|---|---|
| First issuance | 34.9 | 29.6 |
| Renewal of all | 16.5 | 16.1 |

## Distant regions

A million renewals with two faulty replicas ran level at 21,000 a second with processors to spare, in 57 s where the goal is 45. The window counted three round trips as distance, but a backlog takes about six,
and an answer that seems late shrinks it. `septet-fleet large --hosts 1000 --instances 300000 --relays 0 --round-trip 70ms faulty-burst`, one run each:

| | Seconds | Processor seconds of each replica |
|---|---|---|
| Before | 14.0 | 19.2 |
| **Six round trips** | 13.0 | 17.2 |
| That, and 8,192 unanswered requests for 4,096 | 13.1 | 16.0 |
| That, and twice the share of unexecuted ones | 12.7 | 16.3 |

With sites 20 ms apart the window is now a tenth longer in time, which costs an [overload](overload.md) a little. That was not measured.

## Signing at a steady rate

In peak churn a replica coordinated 19,600 signatures where its share of the certificates was 4,400: each replica that holds a hedge signs too. So the count is the problem, more than the arithmetic.
Least of 30 short runs of `frost.BenchmarkStep`, three times in turn, in µs for a session of one:

| Change | Before | After |
|---|---|---|
| `Aggregate` multiplies the key and the base point by tables | 48, 60, 59 | 18, 19, 17 |
| `NewBatch` has two inversions for three | 51, 52, 65 | 59, 49, 55: within the noise |

Signers could also publish 2^128 times their binding point, which would halve the doublings of each group commitment. That is another scheme than FROST3, without its proof, so it was not built.

## Result

With the other changes of the day, two storms took 4.09 and 3.77 s, at 67.9 and 57.4 µs for each certificate and replica. The second had a profile: the event loop 7.8 µs, nonces 7.4, request checks 7.4,
openings and shares 6.8, system calls 3.4 and the collector 0.9. At 270 requests a second, p99 was 21 ms on loopback, 68 with sites 20 ms apart and 101 with ten hostile hosts, in one run of 8 s each.

## Open

- At 70 ms the next limit is probably `WindowRequests`, 2,048 unexecuted requests for each replica. It also bounds a liar's waste, so raising it changes the protocol. It was not tried.
- One origin signature of a head for all members. Each now signs its own, which is a third of the signatures in churn.
- The event loop still verifies votes and cosignatures, and expands and hashes each proposal.
- SHA-512 in four lanes of AVX2 would save about 1.4 µs for each certificate.
