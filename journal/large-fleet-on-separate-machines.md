# The large fleet on separate machines

## Questions

One 32-core machine runs the [large fleet](large-fleet.md), but is saturated, so every latency at the full size was discarded. Only more machines can answer these:

1. Is the p99 of `churn` at 100,000 hosts near the 209 ms of a fifth of the fleet, and below 400 ms with faults (H1, H3, H4)?
2. Do a burst and a cold restart without a window finish, and how fast, once hosts no longer share processors with relays and replicas (H8, H9)?
3. What do a mass revocation, a region's loss and a replica's restart cost at the full size (H7, H6, S6)?
4. How many resolvers does a relay's core serve, and how many bytes do the relays send (H11)?
5. Does a real power loss under load keep every entry that has a receipt?

The smallest cluster gives each replica its 4 cores, each of the 18 relays and 18 shards its 2, and every machine one more for the network, which is a tunnel in user space: 145 cores with the coordinator.

That cluster leaves one question: do the relays serve 100,000 resolvers, rather than 2,000, within 100 cores? A resolver took 2 ms a second and 6 MB in a shard, and 17 kB/s from a relay,
and a tunnel carries about 40 MB/s. So this needs 48 relays of 3 cores and 48 machines of 8 for hosts: 569 cores, for one run.

## Design

| Question | Options | Chosen, and why |
|---|---|---|
| Who starts and faults the processes? | a coordinator that sends commands; a schedule by the clock; the same command on every machine | The last. A machine runs nothing that it is sent. Phases have no fixed length, so a clock alone would idle or overlap; the coordinator is a barrier that sends start times. |
| How do keys reach the replicas? | copy a prepared directory; run the ceremony | Each machine runs `replica init` and sends its `member.toml`, so a run needs no copied state and starts empty. |
| How are receipts shared? | the mapped file, with all shards on one machine; messages | Messages, on one machine too: a batch every 40 ms in each direction, about 12 bytes a row. The mapped file is deleted. |
| A late receipt must not make a right answer wrong | announce each stop first; derive it from the plan | The plan says when a stop can have been sent, with 100 ms for the clocks. A late receipt then only weakens a check. A head counts from its arrival, so freshness is checked about 150 ms late. |
| Power loss | machines reconnect to one coordinator; a second command | `--resume`. The coordinator saves the plan's history, the removals and the last tree, and needs no reconnection logic. |

Real agents run beside the shards, which check their DNS answers against the same receipts. Such an answer has no head, so it must be right under some head of the last 5 s.

## What failed

- **517 answers were called wrong after a stall of 46 s.** Each lacked an endpoint whose removal had a later receipt or none. No live host was marked, and the census was right. A removal that times out after 30 s can commit without a receipt, and its repetition
  then has a later index. The checker now treats the index of a repeated removal as an upper bound. This cause was inferred from the code, and [a repetition of the stall has confirmed it](endpoints-on-real-processes.md#the-large-fleets-checker).
- **The first resumed run reached the old coordinator**, which was still waiting for the last disconnection. That one now closes its listener first.
- **The hypervisor withholds up to 65% of some machines' time**, and different ones in each cluster. A synthetic load of 6 s showed at most 4% on the same machines, so choosing by it was useless, and replicas of 8 cores were hit too. The report prints the worst share.
  With r1 and r2 paused every other replica is needed, so one such machine decides a faulty phase.
- **I first built without `GOEXPERIMENT=simd`** (runs a and b). It made no difference to the throughput, which was not limited by processor time.
- **I guessed that a burst is limited by the replicas' cores.** They used 2.4 to 2.9 of 4 at every commit.

## Runs

AMD EPYC VMs whose network is a tunnel in user space, with 70 ms between sites. A replica has 4 threads, and a relay 2. The commands and the layout are those of docs/fleet-testing.md: 18 relays, 36 shards (18 in run a), 18 real agents, 2,000 resolvers and no window,
unless a row says otherwise. Times are in ms. "Stolen" is the worst share on a replica's machine. Every figure is one run.

| Run | Commit | Phase | Result | Stolen |
|---|---|---|---|---|
| a | cb02a3fa | `churn` | p50 211, p99 333, p99.9 629; change p99 855; a replica takes 2.1 cores, 2.4 GB and 69 sockets | |
| | | `faulty-churn` | p50 244, p99 734, p99.9 944, stall 325 | |
| | | `replica-restart`, `disk-loss` | serving after 8.7 s and 29.2 s | |
| | | `revocation`, discarded (lag 57) | 150,000 with a p99 of 948; in a CRL after at most 2,533; 94 bytes each; a real agent grows from 44 to 73 MB | |
| | | `region-loss`, discarded (lag 31) | p99 9,328; 1.0% of lookups refused; out of DNS after 30.5 s; 882 sockets | |
| b | cb02a3fa | `churn`, `faulty-burst` | p50 207, p99 267, p99.9 300. The burst takes 68.2 s, with 3.9 million hedges | |
| c | d1c02807 | `cold-restart` after b's power loss | 98.0 s; 16,042 sockets; r6 falls behind, grows to 9.4 GB and needs 61 s for a snapshot | 22% |
| | | `churn`, `region-loss` | p99 340. Then r6, still 500,000 entries behind, is needed: **a stall of 46.6 s**, and 57% of lookups refused | 29% |
| d | d1c02807 | `churn`, 4,000 resolvers on one relay | 2,704 for each core, which send 67 MB/s; change p99 1,736 | 22% |
| | | `faulty-churn`, `faulty-burst`, likewise | p99 1,468; 79.3 s | 23% |
| e | 07b85622 | `churn` twice, `faulty-churn` | p99 308 and 289. With faults p50 236, p99 977; only the 2 s of the fault exceed 459 | 17% |
| | | `region-loss`, discarded (lag 25) | p99 2,064; none refused; out of DNS after 30.8 s | 7% |
| f | a02e57b4 | 100,000 resolvers, 48 relays, 192 shards; discarded (lag 2,105) | **Collapse.** Syncs fall back to the replicas: 16,000 sockets each, and 300 entries a second with faults. Relays take 63 cores and send 1.8 GB/s; 1.9% refused. Stopped | 33% |
| g | df786ed1 | `churn`, `faulty-churn`; discarded (lag 44) | p99 721 and 1,636 | 50% |
| | | `faulty-burst` | 6,000 a second. **After 60 s all waiting hosts fall back to the replicas:** 16,400 sockets, and 13 to 1,400 entries a second. Stopped | |
| h | ef8b9a82 | `churn` twice, `faulty-churn` | p99 331 and 350. With faults p50 461, p99 1,002 | 58% |
| | | `region-loss` | p99 940; none refused; change p99 1,929; out of DNS after 31.0 s; 124 sockets | 8% |
| i | 8458514e | `faulty-burst` | 57.1 s, with 88 sockets and 0.5 million hedges | 9% |
| | 99a005dc | `cold-restart` after a power loss, `churn` | 63.4 s, of which 16.6 s precede the first certificate; 2,069 sockets, 3.3 GB. Then p99 352 | 19%, 46% |
| j | 21d460e1 | as f: `churn` twice, `faulty-churn`; discarded (lag 1,577, 484, 503) | No collapse: at most 1,709 sockets. Of 41 million lookups 3.5%, 0.004% and 0.0001% are refused. Relays take 47.6 cores, so 2,100 hosts each, and send 1.65 GB/s. p50 273, 225 and 522; p99 12,415, 2,617 and 2,970. About 8 of 48 machines of hosts were saturated | 65% |
| k | 26fc3a94 | `churn` twice, as d; the second discarded (lag 45) | 2,873 and 2,799 resolvers for each core; change p99 1,308 and 1,350; p99 409 and 522 | 37% |
| l | 92ff53b5 | `faulty-burst` | 78.3 s, with 549 sockets. The leader took 195 s of processor time, against 139 in run i on another machine | 12% |
| | | `cold-restart` after a power loss | 68.6 s, of which 11.3 s precede the first certificate; 2,118 sockets, 3.3 GB | 26% |
| | | `region-loss`, discarded (lag 127) | **Only 400 to 600 requests a second commit during the 20 s of withdrawals.** p99 27,246; 2.5% refused; out of DNS after 40.9 s; one request failed | 45% |
| m | 78a0a365 | `churn` three times, all discarded (lag 26 to 50) | p50 224 to 250; p99 415, 380 and 537 | 66% |
| | | `faulty-churn` after each | p50 265 to 300; p99 617, 470 and 1,317; stall at most 204; change p99 at most 1,216 | 25% |
| | | `replica-restart` (discarded, lag 29), `disk-loss` | serving after 7.8 s and 30.2 s; 2.9 GB | 23% |
| | | `revocation` | **No result.** The log grew by about 5,950 entries a second, 4% below run a, and then not at all. Some shard still had not reported 130 s after the last event, and I ended the cluster without its log | |

## Answers

1. **H1 is missed.** Valid healthy phases had a p99 of 267 to 352 ms, and faulty ones 470 to 1,317, without the runs with a dedicated relay. The median, 207 to 240 when healthy, is already near the target. Stolen time was present in every run, so these bound the p99 on dedicated machines only from above.
   H3 and H4 are met at peak churn with 2,000 resolvers.
2. **H8 and H9 are missed,** at 57 to 78 s and 63 to 69 s. Both finish without a window.
3. **H6 is missed:** at best 31.0 s and 940 ms, and far worse with one slow member. No live host was found marked. H7's delay and memory were within the target, in run a, which the generator's lag discards; its repetition did not finish. S6's restarts are met.
4. **H11 is met on one relay that serves only resolvers, and missed by the whole fleet,** whose relays also carry requests and heartbeats. A resolver receives 17 kB/s at peak churn, so 100,000 need 13 Gbit/s.
5. **Three power losses under load lost no confirmed entry:** each time the log extended the last receipt, and the census was right.

The runs found five faults that one machine had not shown: the catch-up of a replica in a storm (c), the pace of withdrawals (a), late retries after a leader's pause (e), and two fallbacks that brought a whole fleet to the replicas (f, g). The clusters took 317 core-hours.

## Open

[Later runs](where-the-time-goes.md) repeated `revocation`, alternated commits, and added liars, a partition, H2 and S6's hour. No two commits above ran on the same machines under the same load, so no difference between rows is a measured gain.

- A valid latency with 100,000 resolvers needs about twice the cores for hosts, or a warm-up phase and machines of equal speed. The first 20 s after the caches fill are the worst; page faults of the growing heaps are a guess.
- `faulty-` pauses r1 and r2, so a repetition on one fleet usually misses the leader. H10 was not run on separate machines.
