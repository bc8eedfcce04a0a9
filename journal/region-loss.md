# A lost region leaves DNS through the endpoint queue

## Problem

A third of 100,000 hosts, with 333,000 endpoints, must leave DNS within 30 s while requests keep a p99 under 1 s. Their deadlines fall 17 to 21 s after the failure.
[Executing the marks](incarnations.md) took 6.5 s, in 82 batches of up to 249 ms, which left little margin for either target.

## Options

| Option | Verdict |
|---|---|
| Resolvers filter by a bitmap of pending marks, and execution moves the leaves later | It gains the 3 to 5 s of the queue. But every resolver fetches every mark, a filtered sample can be empty, and keeping a service's last endpoints needs the whole service. |
| A shorter timeout | It gives up the pause of 15 s that a host may make. |
| **The queue as it is** | The [pipelined executor](executor-pipeline.md) hashes beside execution, so only 8 µs an endpoint remain serial: 33 ms for a batch of 4,096. |

That figure is from a profile of `BenchmarkRegionLoss -hosts 100000 -instances 1000000` on a busy 32-core Xeon, which took 4.7 s with the hashing. No function has over a fifth of it, so I changed none.
The filter becomes necessary at about twice this fleet.

What did change was around the marks: [the detector's ticks, the wait for silent members and the threshold for abstaining](heartbeat-paths.md).

## Results

In the simulator a region with two replicas, a relay and six hosts leaves after 21.5 s. It is back 0.9 s after the cut ends, with one request for each process and none from the other regions.

With real processes at a sixth of the size (`SCALE=6 tools/fleet/measure-hosts h6 --resolvers 90`, one run on a busy machine), the last lookup with a lost endpoint came after 22.4 s, and requests had a p99 of 289 ms.
No live host was marked, and no host dialled a replica.

**Wrong guess.** The first run reported endpoints that never left. They belonged to services whose every instance was in the lost region, which keep them by design. The generator now exempts those.

## The full size, on separate machines

Each row is one run of `region-loss` with 100,000 hosts, replicas of 4 threads and relays of 2. The machines had up to 65% steal, and the generator's lag discards the latencies of all but the third.

| Commit | Change | p99 | Lookups refused | Last in DNS |
|---|---|---|---|---|
| cb02a3fa | 4,096 endpoints a slot | 9,328 ms | 1% | 30.5 s |
| 07b85622 | 1,536 a slot; a sync's round also waits 2.5 s for attestations | 2,064 ms | 0 | 30.8 s |
| ef8b9a82 | 1,792 a slot, and the two changes at the relays | 940 ms | 0 | 31.0 s |
| 92ff53b5 | 2,048 a slot; the leader's machine had 45% steal | 27,246 ms | 2.5% | 40.9 s |

**A slot must take less than the longest spacing.** The leader spaces its proposals by their commit latency, up to 60 ms, so a small fixed budget paces itself. A budget of 4,096 took
about twice that, hashing included. All 16 slots of the pipeline then filled, and the entry replicas' windows queued the rest. With 1,536, 99.9% of the requests took under 1 s at a replica.
An endpoint that stays as it is costs a third of one that changes, so the adoptions of a cold restart keep their rate.

**The relays were next.** A third of `Mirror.Apply`, 3.2 of 9.2 s, compared two versions to detect steps that undo each other. It now does so only if keys repeat. And the one worker that verifies receipts
yielded after each job, which cost it a time slice of each goroutine of the merge: 23 ms for a job of 0.1 ms in `BenchmarkBulkJobsBesideLongWork`, and now 0.38 ms. The budget then rose to 1,792 endpoints.

**Wrong guess:** that 17% more would end the withdrawal sooner than 1,536 had. It ran from 17.5 to 29 s, with slots at the longest spacing and replicas at 3.1 of 4 cores. A budget of 2,048 had one run, with a leader that lost 45% of its time: p99 27 s and 40.9 s. That does not separate the budget from the machine, and 1,792 stays.
A replica's diff of two versions for the mirrors takes 3.7 s of that. Reading 16 pairs of nodes ahead gained only 19% (11.5 to 9.4 ms for 4,096 changes), and was dropped.

| Option, on paper | Why it lost |
|---|---|
| A budget in proportion to the log age that a slot adds | No rate suits both a slow machine and the 11 s that remain after the timeout. |
| The leader holds proposals until execution has caught up | The leader monitor would replace it. |
| A sweep by service, whose endpoints share their paths | It hashes about a quarter as much, but reads every instance, and can start only after the last mark. |
| One leaf that withdraws a datacenter | One surviving host disables it. |

## The leader bounds the slots in flight

No window of an entry replica bounds the queued endpoints, since every slot takes its budget of them. With a slow member the leader filled all 16 slots at its longest spacing, so a commit took 2 s, and the entry windows shrank to their base.

While endpoints are queued, the leader now keeps 3 to 16 slots above the committed head. It starts with 4, and each commit moves that number toward a latency of 250 ms and two and a half round trips. It starts when it proposes a mark of 64 or more
incarnations, because it proposes a dozen further slots before it has executed that mark. A batch of 1,024 requests is not held, so the adoptions of a cold restart do not slow its certificates.

I had rejected this because the leader monitor would replace such a leader. That was wrong: the monitor's deadline grows three times as fast as the age of an uncommitted slot, and the leader holds only behind such slots.

| Option | Why it lost |
|---|---|
| The leader chooses each slot's budget, and the seal records it | The slowest member's time for each endpoint is the same, so the withdrawal ends no sooner. It changes the seal, and lets a faulty leader slow the withdrawal without a complaint. |
| Only a slot without requests gets the whole budget | The same, with twice the slots. |
| A spacing without its bound of 60 ms | It reacts after 16 slots are in flight, and stays long for seconds after any stall. |
| A watched request is never held | Any faulty member could then switch the bound off. |

    GOEXPERIMENT=simd go run ./internal/testing/sim/burst -hosts 300 -requests 14000 -relays 1 -faulty r4,r5 -lost-endpoints 70000 -slowdown 1.2

That withdraws 70,000 endpoints beside 1,000 requests a second, with a member of the quorum that takes 118 ms for a slot. One seed:

| | Withdrawal | p90 | p99 | Slowest | View changes |
|---|---|---|---|---|---|
| Before | 4.6 s | 1,012 ms | 1,304 ms | 1,478 ms | 0 |
| After | 4.7 s | 542 ms | 760 ms | 931 ms | 0 |

At the full size (b1f17fce, one run), r2's machine took twice as long for a slot as the others', and the lost region held the leader. The p99 was 1,082 ms, no lookup was refused, and the last endpoint left DNS after 33.3 s.

**Copies took the saturated member's time.** In a second run (daf19a3e: 1,082 ms and 32.8 s) the slowest member used 3.4 of its 4 threads, and the replicas together were the entry of 11,000 requests a second for 5,500 distinct ones, each certificate with its own signature.
So a load is no longer light once 256 more hosts are down than when the queue was last empty: replicas then take no hedge and do not sign early. On the same machines the last endpoint left after 31.8 s in place of 33.8, and a replica had 1,454 requests a second in place of 1,875.
That is one run each, and stolen time spoiled the second one's latencies: its p99 was 1,644 ms, and over 1,100 before the marks. It counted queued incarnations, of which a second reader kept 331 queued from one host with the default quotas.

**Two faults of the first version,** neither of which reached main. The padding of an admin recovery counted as slots in flight, so queued endpoints held its first batch for good; a second reader found that. And the search for a mark read requests that were still being verified, which the simulator's twins found.

**What stands in the way of 30 s.** The first mark commits after 18.3 s, and the last change needs 2 s to reach every resolver. That leaves 9.7 s for 186 slots, or 52 ms each. In the first run r2 ran and sealed for 47% and 46% of the 40 s, and the others for 22 to 30%.
So the quorum's slowest member needed about 70 ms for a slot, and no pacing helps. On r3 of the first run, the lost endpoints cost about 2.7 s to run, 5 s to hash, and 2.3 s to list for the relays.

## Open

- An endpoint still costs a replica and each relay two or three paths of the name trie. Only a filter in the resolvers removes that from the 30 s, and only that can meet them with a slow member.
- The return of a region has run only in the simulator: one request for each process, and about one dial for every second host. A cut-off host dials the unreachable members 25 times a minute, and the dials that are pending at the return complete together.
  The generator's hosts would first have to notice their marks, which the zeros in their datagrams' answers could tell them.
