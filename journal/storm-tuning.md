# Draining 160,000 requests: what each change gained

## Problem

The first complete version, commit c256e0b (tag `baseline`), took 33.3 and 35.4 s for 160,000
requests at once, against a target of 15 s.

All figures are from seven 4-core virtual machines in three sites 20 ms apart, with 1,000 hosts and
200,000 lookups a second on six 8-core machines. The virtual network runs in user space and takes
about 0.7 of each replica's 4 cores. Each line is **one run** on a fresh cluster, and identical runs
differ by about 2 s, so only the large steps are certain.

## The first profile

Of 58 s of processor time on one replica, the threshold signatures that I expected to dominate took
16.5 s. Garbage collection took 16 s, and reading log entries 9 s.

| Change | Commit | Seconds | What it was |
|---|---|---|---|
| Baseline | c256e0b | 35.4 | |
| Keep 65,536 entries in memory, not 4,096 | f43749f | 32.3 | A signer read each entry just after it had moved to a compressed bundle, and decompressed 256 entries for it. |
| `GOGC` 300 | bf0a75b | 29.6 | Collection fell from 28% to 7% of the profile. Peak memory rose from 0.53 to 1.07 GB. This run also included unrelated small commits. |
| Cancel a queued duplicate | 08e7c28 | 24.3 | See below. Signatures fell from 219,000 to 175,000. |
| Estimates include the peers' backlogs | 4e3d6a6 | 23.8 | Within the noise. |
| Hedge signing sessions later under a backlog | b951564 | 21.9 | Repeated sessions fell from about 200 to 42 per replica. |
| Judge an attempt by the time that it has waited | 77eaaa5 | 18.8 | Hedges fell from 69,100 to 33. **Confounded:** the generator's default also fell from 1,000 to 384 resolvers here. |
| Postpone compression while requests are queued | 48ad2c2 | 18.3 | 4% of the profile. |

From there, three changes were each tried alone, against 18.3 s:

| Change | Seconds | Kept |
|---|---|---|
| Window of 2,048 instead of 1,024 | 16.6 | yes, ce88c8b |
| Proposals up to 60 ms apart, signatures verified 512 at a time | 17.1 | yes, ce88c8b |
| Four bulk workers instead of three | 17.5 | no: it takes the core that keeps votes and freshness prompt, and memory rose to 1.33 GB |

With all kept changes and 1,000 resolvers again, the storm took 20.1 s. So about 3 s of it is the
cost of keeping 1,000 resolvers in sync while every name changes.

## The hedges, and three wrong guesses

The timeline showed 8,000 certificates a second and then a long tail at 1,000. I first blamed an
uneven split between sites, then the generator's processor. Counters showed the cause: clients had
hedged 74,751 of 160,000 requests, and the replicas signed most of those twice.

My second guess was that idle replicas attracted the hedges at the end of the storm, so I made
estimates reflect the peers. Hedges stayed at 70,655. My third was that a starved generator took
replicas for silent.

The real cause was my own caution. A replica that has not measured its drain rate assumes 250
requests a second, so that clients will not hedge on a missed estimate. It therefore promised up to
138 s. A few seconds later its peers, having measured, said 20 s, and the client took the difference
for a lie. Both halves were reasonable alone. The client now ignores how far away the promise is,
and hedges in a busy cluster only when it has waited four times the longest estimate that the other
replica gave.

Cancelling is still worth having, since it makes every remaining hedge nearly free.

## Where the time went at 18.5 to 20.9 s

Processor time per certificate on one replica, from the profile at 21.9 s:

| Stage | µs |
|---|---|
| Threshold signatures (five of seven replicas sign each) | 120 |
| Execution, mostly cache misses in the tries | 49 |
| Request signatures, with the duplicates of that run | 47 |
| Event loop | 30 |
| Resolver syncs | 26 |
| Garbage collection | 20 |
| TLS and system calls | 15 |
| Compression | 15 |

These virtual cores are hardware threads, and curve arithmetic takes 1.5 to 2 times as long on them
as its best case. The one large step left is in [frost-cpu.md](frost-cpu.md): assembly would take
about 90 µs off, and was rejected because the system is written in Go.

Nonces are 33 of the 120 µs. Commit 0d06dca prepares them while idle, in proportion to the number of
endpoints, so it helps a renewal storm and not a first issuance. A fixed reserve would have helped
the benchmark on a fresh cluster too, at the price of 3.5 s of processor time on every replica after
every start and every resharing, development clusters included.

## From 18 s to 13 s

The next steps have their own entries: [curve-arithmetic.md](curve-arithmetic.md),
[state-storm-cost.md](state-storm-cost.md) and [names-sync-cost.md](names-sync-cost.md). With their first
halves, commit 6398342 took 13.0 s on the same machines and in the same minute in which a815bd7 took 18.3 s.

The smaller changes, on one 32-core machine unless stated:

| Change | Measurement | Kept |
|---|---|---|
| Postpone compression, snapshots and the nonce reserve until the cluster is idle, not only this replica's queue (8bcf5ed) | 16.0, 15.9, 14.5 s against 18.6, 17.9, 15.4 s, alternately | yes |
| Encode into a pooled buffer (e6d09fd) | Not timed by itself. Growing buffers were 3% of the profile and 15% of the allocated bytes. | yes |
| No early signature requests in the tail of a storm (6398342) | Not timed by itself. They were 5.7% of a small storm's profile. | yes |
| Profile-guided optimization | Median 32.4 s against 33.1 s on a heavily contended host, which shows nothing, and a build of 70 s instead of 25 s. By then the hot loops were a library's assembly. | no |
| `edsig` instead of `crypto/ed25519` for votes | Not built. It would save 2% of a core at 270 requests a second, and 0.15 ms of latency. | no |

A replica's queue empties two seconds before its window does, and earlier than its peers' queues. I had
read "the queue is empty" as "the storm is over", so all the postponed work landed on the tail.

### Memory, and the wait of a replica's own renewal

The fleet scenario, in which a renewal storm follows a first issuance, peaked at 1.6 to 1.9 GB, and one of
three replica renewals inside it took 896 ms. The idle live heap was 208 MB. The renewal was first in every
queue, but slots execute in order, and up to 14,000 requests were ahead of it in the pipeline.

Real machines, two runs each, in turn. The last column is the share of slots that took over 500 ms from
proposal to committed head, which is what a renewal cannot avoid.

| Version | Seconds | Largest replica, MB | Slots over 500 ms |
|---|---|---|---|
| 79591fe | 15.5, 12.5 | 1,031; 1,167 | 13%, 3.8% |
| `GOGC` 200 instead of 300 (a670f7c) | 14.4, 12.6 | 940; 1,047 | 5.8%, 2.0% |
| and at most 512 unexecuted requests per replica (ecb2364) | 13.5, 12.6 | 894; 1,001 | 0.9%, 0.03% |
| 320 instead of 512 | 14.9, 15.0 | 818; 862 | none |

I first meant to put that limit at the leader. Then requests would wait in its pool, where backups take
waiting for censorship, and they would have needed the same rule to excuse it. At the entry replica it is one condition.

### Where a slot's time goes on loopback

On one saturated machine, 6 of 74 renewals still took 501 to 539 ms, with a median of about 350. These are a backup's mean times in a
storm, in ms from its acceptance of a proposal, in three runs each.

| Version | Decided | Executed | Storm, s |
|---|---|---|---|
| As it is | 60, 60, 52 | 142, 107, 100 | 11.3, 8.9, 8.5 |
| A bulk worker sleeps 1 µs between jobs, instead of yielding | 59, 58, 56 | 121, 119, 104 | 9.2, 8.6, 8.5 |
| It waits for the network poller between jobs, through a pipe | 48, 46, 52 | 104, 104, 110 | 9.1, 8.8, 9.0 |
| As it is, in another set of runs | 61, 64, 58 | 156, 127, 112 | 11.8, 10.2, 9.1 |
| Two bulk workers instead of three | 40, 46, 42 | 83, 104, 91 | 11.0, 10.8, 11.2 |
| 320 unexecuted requests instead of 512 | 45, 45, 45 | 85, 95, 93 | 9.8, 11.1, 10.3 |

A decision is three messages and two writes of 2 ms, so I expected to find the rest in Go's scheduler: a worker that yields stays runnable,
and the network is then polled only every 10 ms. Making the workers truly last in line gained at most 12 ms. The remainder is probably the
wait for a processor, with 60 busy threads on 32. None of these was kept. Not built: pausing all bulk work while a renewal is in flight, which
would give a faulty member's control operations a way to slow the cluster.
