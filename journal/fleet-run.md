# Running the fleet

## Problem

Loopback hides delay, bandwidth and power loss, and a generator hides what real agents cost. The scenario of
[fleet-run-tooling.md](fleet-run-tooling.md) was meant to run once on 1,000 machines. It ran four times.

| Machines | Commit | Hosts | Outcome |
|---|---|---|---|
| 13 | before 426fb70 | 6 | A rehearsal with 24,000 instances. Every step worked, and the check passed. |
| 1,000 | 426fb70 | 993 | **No results.** See below. |
| 50 | ec3a472 | 993, 23 to a machine of two cores | Complete. The check passed and the audit verified 572,439 entries. The hosts were saturated. |
| 90 | 8fd8459 | 993, 12 to a machine | Complete, and reported in [docs/performance.md](../docs/performance.md). |

## The run on 1,000 machines was lost

The fleet enrolled, and the log reached 397,271 entries with all seven replicas up. But the command that started the
hosts did not return, because I had piped its output and its background jobs held the pipe open. The partition and
the power loss were to be scheduled after it, and never were. I then planned to repeat those phases before collecting
anything, and the machines' time ran out with every record still on them. There was no budget for a second run of that size.

Collect after every phase, and schedule the faults before starting the load. The run on 90 machines repeated the
second mistake mildly: its faults came 40 s late, and so fell across the boundaries of the phases.

I also gave the check that run's planned fault times, and it reported 776 violations of `no-quorum` and `availability`.
With the times at which the partition was really applied and removed it reports none. That second check had no final
log; the contents of answers had passed in the first, and do not depend on those times.

## What the real machines found

| Finding | Why loopback missed it | Outcome |
|---|---|---|
| Two liars gave a p99 of 6 s | It needs estimates above 250 ms | Fixed: [client-hedging.md](client-hedging.md) |
| A replica's renewal took 896 ms in the burst | It was never asserted, being a speed | Reduced: [storm-tuning.md](storm-tuning.md) |
| Replicas reached 1.6 to 1.9 GB | It needs a second storm on the same processes | 1.2 to 1.51 GB with `GOGC` 200 |
| 40,000 resolvers collapse when replies exceed the network | Loopback has no bandwidth limit | No collapse, but refusals: [sparse-hosts.md](sparse-hosts.md), [relay-tier.md](relay-tier.md) |

Power loss, slow disks, packet loss, one-way partitions and the replacement of a machine found nothing.

## Bottlenecks and surprises

- **The hosts were the bottleneck, not the replicas.** With 23 agents on two cores, first issuance took 55 s, and 212
  agents were not ready 115 s after the cold restart. One such machine wrote 35 to 60 MB/s for 3,700 instances, since
  each has five synced files and two synced directories. With 12 agents, first issuance took 20 s. The agent had also changed between the
  runs ([agent-memory.md](agent-memory.md)).
- **I considered delivering files before syncing them** when the old ones have expired. It would not have lowered the
  total cost, and a workload could then read an empty key after a power loss. Not built.
- **A lookup at a low rate is dear.** 4,600 queries a second over 23 agents took three quarters of two cores, clients
  and name probes included, with 80,000 context switches a second. One agent under load answers 147,000 on a core, because it then batches.
- **The cold restart has a long tail that I cannot explain.** The log had its 160,000 entries after 27 s, but a few
  whole agents were seen ready only after 70 to 99 s, on machines with 0 to 17% idle time. Their logs were not collected.
  The cause was found later: [cold-restart-tail.md](cold-restart-tail.md).
- **One slow honest replica matters only when two others lie.** Then it is in every quorum. With one replica on a
  contended host the median was 77 ms without liars and 126 ms with them; after that machine was replaced, 71 and 89 ms.
- **An idle replica is not cheap.** At 15 requests a second and 143 resolvers it used half a core. I did not separate
  the syncs from consensus, announcements and the network.

## 1,000 machines at 5b7520b

[figures-before-relays.md](figures-before-relays.md#1000-machines) has the figures. The first release had run the shorter scenario on other machines:

| Step | ef92d7e | 5b7520b |
|---|---|---|
| First issuance | 15.5 s | 10.5 s |
| p99 with two liars, of different kinds; with the leader killed | 361; 238 ms | 266; 145 ms |
| 160,000 renewals; replica renewals inside them | 12.8 s; 211, 312 ms | 9.5 s; **567**, 62 ms |
| A site restarts | 285 ms | 139 ms |
| Cold restart | 8 s; 36 s | under 3 s; 13.7 s |
| Largest replica | 1.7 GB | 1.4 GB |

**The faults came late again.** Setting the three delays took 39 s on 1,000 machines, and shifted every later step by 36 s. The partition began between
seconds 248 and 260 and ended between 283 and 297, and the power failed at second 336, after the burst. The check used those real times.
A rehearsal on 16 machines could not show that. Set the delays before the schedule starts.

The rehearsal did find that a liar stayed faulty for as long as its queued lies lasted, which made three faults and stalled requests for 11 s.

Not explained: the same two liars give a p99 of 116 ms with nine load machines, and a burst there takes 5.6 s. Here the state already held
160,000 instances, each host had two clients, and ten auditors read the log. After the mass revocation the largest agent reached 114 MB.
