# 40,000 hosts, each with one connection

## Problem

With 1,000 hosts of 160 instances a probe connection is shared by many requests. With 40,000 hosts of
4 it is not. In a storm every request is late, so every host asked two more replicas for their
estimates: 80,000 TLS handshakes at about 0.5 ms each, just when the replicas had no processor to
spare, and three times the sockets. The first run collapsed, because six generator processes of 6,667
hosts each reached their limit of 20,000 open files.

## Options

1. **Believe the home replica's estimate for a few seconds.** No new mechanism, but a liar could then
   hold each client's first request that long, and a storm outlasts the few seconds anyway.
2. **Let the home replica prove that the cluster is busy.** Busy members sign their estimates in the
   announcements that they exchange anyway, and a replica passes f of them to its clients. That gives
   the client its f+1 opinions over one connection. A liar can replay reports, so they hold a call
   for at most 30 s, and not at all if the client has seen a much newer head.
3. **Bound the probe connections of a process**, to 4,096. It helps only a process with many clients.

Options 2 and 3 were built together (206254f). On seven 4-core machines with 32 generator machines,
160,000 requests from 40,000 hosts then took 37.6 s with none failed. There is no run of the parent on
those machines to compare it with.

## Probes on silence

That run still made 109,000 extra connections, and its first five seconds were nearly lost to them.
When 23,000 requests arrive at once on 5,700 sockets, a replica needs more than 50 ms to acknowledge
them, and a client cannot tell that from a paused replica. The 50 ms is what keeps p99 near 200 ms when
two replicas are paused, so the two targets pull against each other. The replicas also reached their
limit on open files, and refused 0.05% of the lookups.

Loopback figures below are from 12 cores of a shared machine with a load average of 40 to 130, and are
**single runs** unless a range is given. Counts are better evidence than seconds. "Real machines" are
seven 4-core replicas in three sites, with a network in user space that carries about 40 MB/s a node.

| Option | Result |
|---|---|
| One probe instead of two | Not built. It only halves the dials, and 1 request in 21 meets both paused replicas, which is inside p99. |
| Probe over UDP | Not built. It needs another open port, and a burst of 80,000 datagrams would be dropped and fall back to TLS. |
| P-256 instead of X25519 | 64 to 74 µs against 88 to 91 µs for the key exchange, of 500 to 700 µs a handshake. Not worth a protocol change. |
| Mark the dial in the ClientHello, and let the replica decline it before any computation | Chosen, fac1769. |

A replica accepts 400 such dials a second. With two replicas paused at 270 requests a second it needs
about 30, and declined none: p99 was 256 ms against 434 ms for a815bd7, with 4,050 hosts of one request
each on six busy cores. On real machines the 40,000-host storm took 20.1 s, against 13.0 s from 1,000
hosts; it had been 37.6 s against 19 s. Those runs include other speedups. 107,306 of 133,181 dials
were declined. The first 3 s were still lost, probably to their packets, so a decline for the rate is now a TCP reset,
which was not measured by itself.

My first loopback run of that change showed no gain: 300,345 dials against 254,299, and 88 s against
86 s. There were two causes.

- Reports held a call for only 30 s. After that every host dialled two replicas every 4 s, because
  probe connections close after 3 s. A direct confirmation now renews the 30 s (0cd3c11).
- The generator was saturated. A starved client reads its replies late, takes the replica for silent,
  and dials, which starves it further. With 12,000 hosts it made 84,160 dials on four cores, and 15,286
  on six. All 40,000 hosts on six cores still make 314,880 dials and take 82 s, so loopback cannot
  judge that size. A real agent does not share a processor with 10,000 others.

## Congestion collapse with 40,000 resolvers

`septet-fleet storm --instances 54000 --rate 2700 --hosts 40000 --resolvers 40000 --lookups-per-second
200000` on real machines refused 95% of its lookups, made 2,008,149 dials in 55 s and never recovered.
Commit 72ef5ed limited a sync to f+1 replicas and added backoff to hedges and handshakes. With that and
declined dials, `--cold-start` on real machines made 327,490 dials and **still refused 77%**.

I had assumed that handshakes were the cause. They were an amplifier. Each replica sent 1 GB of replies
in 29 s, which was all that the network carried. A queue that is first in, first out and over 5 s long
delivers every reply after its deadline, so goodput is zero at full throughput. Late resolvers then lose
their base version and hedge, and both turn a delta into a self-contained proof several times as large.

The "warm" storm had never been warm, either. Its services are absent before it starts, and an absence
that a resolver can derive is not cached, so most lookups were misses (07e5284).

To reproduce it I built a scale model, which is not committed: real processes, 2,000 resolvers, 10,000
lookups and 700 new names a second for 30 s, the replica's rate constants divided by 20 or 40, and each
replica's output to clients delayed by one queue of 1.0 or 1.5 MB/s. Without that queue a cold start
refused 0 of 301,135 lookups, and sent 2.2 MB/s a replica. Lookups answered in a cold start:

| Change, each on top of the last | 1.0 MB/s | 1.5 MB/s | Behaviour |
|---|---|---|---|
| Declined dials only | 7% | 17% | none answered after 10 to 15 s, no recovery, 41% and 48% of requests failed |
| Evict idle names when slow; decline dials above 20 MB/s | 19% | 44% | falls to zero, then recovers; no request failed |
| The number of names is a congestion window | 23% | | still falls to nearly zero |
| A congested resolver neither abandons a sync nor hedges it early | 38% | 52% | a plateau; nearly all refusals are of uncached names |
| Delay a request's hedge if its probe was slow | | 55% | request hedges fell from 18,618 to 10,149 |
| Small hedges and retries, one sync per replica | | 57% | |
| Congestion needs f+1 slow members | | 53% | |

A warm start is harder, because 100 cached names make the demand jump to several times the capacity
within one interval. At 1.5 MB/s:

| Change | Replies | Behaviour |
|---|---|---|
| The cold table's first five rows | 5.7 GB | no recovery; 17,673 of 21,000 requests failed |
| Hedges and retries omit idle names; one sync per replica | 0.73 GB | no recovery; 7,244 failed |
| Only 3 names after two timeouts | 0.39 GB | recovers after 30 s; 631 failed |
| The generator stops touching every name every 8 s | 0.30 GB | nothing for 13 s, then the plateau; none failed |

The first row's requests had a timeout of 40 s, and the others' 20 s.

**A wrong guess that broke a promise.** I inferred congestion from one slow reply that had won its
exchange, reasoning that a slow liar would lose to a hedge. The hedge delay adapts to the latency, so a
liar that slows down gradually never does, and it could make its resolvers refuse all but three names.
The promise check found it (`TestTwoFaultyReplicasCannotFakeCongestion`). A slow reply now only causes
early hedges, and congestion needs f+1 slow members. At first any declined dial counted as slow, but a
liar's own resolvers can exhaust the quota of 400 a second. So only a saturated replica's refusal counts
now, and a replica that is merely rate limited gets an ordinary dial after 1 s. In 300 seeded runs with
two liars and every speculative dial declined, the runs with refusals fell from 120 to 0, and the scale
model's cold start stayed at 53%.

## On real machines, after the congestion changes

Seven 4-core replicas in three sites, 40,000 hosts and resolvers, one run each.

| Commit | Generator cores | Load | Lookups refused | Requests |
|---|---|---|---|---|
| 934af41 | 48 | 160,000 at once, only 1,000 resolvers | 0.07% | 21.5 s; 120,035 of 136,324 dials declined |
| 934af41 | 48 | 3,600 changes/s, cold | 40%, as a plateau | none failed |
| 934af41 | 48 | 3,600 changes/s, warm | 35% | none failed |
| 934af41 | 48 | 270 changes/s, warm | 9.7% | p99 6.1 s |
| 98dabfb | 195 | 270 changes/s, warm | 0 of 4,017,630 | p99 667 ms |

Declining by TCP reset did not win back the first three seconds. Between the last two rows, replicas began to lengthen
the sync interval at 12 MB/s of deltas instead of 40 (2feaa66), which had been the network's whole capacity.
The generators also got four times the cores, so **that gain is confounded**.

## Is a relay tier needed?

Not for processor time: see [names-sync-cost.md](names-sync-cost.md). The limit is bandwidth. While 53,000
names change in 15 s, 40,000 resolvers of 100 services need about 95 MB/s from each replica. That is a
tenth of a 10 Gbit/s link, but we had no such network. At 40 MB/s seven replicas cannot carry them, so the
tier was built: [relay-tier.md](relay-tier.md).
