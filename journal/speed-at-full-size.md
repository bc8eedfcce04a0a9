# The speed changes at full size

## Questions

One machine is saturated by 100,000 hosts, and has no real distance between its sites. So these need separate machines:

1. What are H1, H8 and H9 at 717bba9d when a faulty phase strikes the current leader and its successor, and idle cores do not poll?
2. Where does a replica's time go in those runs, by its profile, before and after each group of changes?
3. What do the changes gain, alternating with 717bba9d on the same machines?
4. Does a replica stay below 500 sockets in a burst and a cold restart?

The fleet takes the 145 cores of [the earlier runs](where-the-time-goes.md#set-up), which is the least on which its generator does not lag.

## Method

Idle cores did not poll, so `guest_halt_poll_ns` had its default. The machines of hosts had 49,152 ephemeral ports from the third run on. All runs took 178 core-hours.
The base is 717bba9d with today's generator: faults that follow the leader, and hosts that start together in a cold restart and run until its outage.

    bin/septet-fleet large --layout layout --machine "$MACHINE" --dir DIRECTORY --round-trip 0 --timeline=2s --profile-dir profiles churn faulty-churn faulty-burst cold-restart

The runs with liars had only `faulty-churn`, with the behaviours of `stall-2` in `tools/fleet/cases/worst.cases` and `--relay-fault drop-outcomes`.

## Following the bottleneck

Each row is one run on a new set of machines, so it shows what bound and measures no small gain.

| Commit | First issuance | H1 healthy; paused | H8 | H9 | What bound |
|---|---|---|---|---|---|
| e5c16305, before any change | 64.1 s | 514; 1,044 ms | 83.6 s | 71.3 s | The burst [fed itself](backlog-amplification.md): 15,819 sockets after 14 s, 286,123 refused lookups and 13 live hosts marked. A certificate took 182 µs. Replicas lost 17% of their time at churn. |
| a4576973 | 41.7 s | 300; 600 | 31.4 s | 114 s | The leader's loop, 90% busy, and a cap on the rate of batches. The generator had stopped its hosts early, so the replicas [replayed a withdrawal](bugs/storage/restart-replays-a-whole-withdrawal.md). |
| 1661fbc4 | 37.9 s | 325; 442 | 31.2 s | 42.9 s | The entry windows, full for 90% of the time |

The gain of each change is in [sparse-host-cost.md](sparse-host-cost.md), [signed-groups.md](signed-groups.md), [signing-in-a-burst.md](signing-in-a-burst.md), [stalled-signers.md](stalled-signers.md),
[view-change-latency.md](view-change-latency.md), [latency-without-a-view-change.md](latency-without-a-view-change.md) and [cold-restart-work.md](cold-restart-work.md).

## Against 717bba9d

The two alternated on one set of machines, the base first. The liars ran e47f07ec, and the rest ce4f26b9. The last column is one later run. All three commits [skipped a lookup](signed-groups.md#skipping-the-lookup-of-bundled-requests-which-was-undone) that the leader now makes again. Latencies are in ms.

| | 717bba9d | With the changes | ff8dca4e | Target |
|---|---|---|---|---|
| Most stolen from a replica in a churn phase | 54%, 9%, 5% | 43%, 46%, 5% | 9% | |
| First issuance, s | 48.5, 47.1, 46.4 | 42.7, 41.4, 38.6 | 42.9 | |
| H1 healthy: p50 | 203, 214, 208 | 217, 216, 214 | 204 | |
| Its p99 | 265, 287, 277 | 281, 275, 306 | 264 | 250: **missed** |
| H1 with the leader, its successor and a relay paused: p99 | 1,292, 562, 851 | 994, 717, 497 | 445 | 350: **missed** |
| Its p99.9; longest stall | 1,644, 759, 1,028; 733 | 1,116, 851, 596; 404 | 545; 231 | |
| The paused pair | r1 r2, r3 r4, r3 r4 | r1 r2, r2 r3, r2 r3 | r1 r2 | |
| H1 with those three lying: p99 | 583, 747, 830 | 478, 692, 617 | | 350: **missed** |
| Its p99.9; longest stall | 755, 919, 1,019; 733 | 566, 835, 768; 584 | | |
| The lying pair | r3 r4, r1 r2, r1 r2 | r1 r2 | | |
| H8, s | 76.5, 40.8, 42.8 | 32.4, 41.4, 28.8 | 29.4 | 1.75 times as fast: **missed** |
| The busiest replica's µs for a certificate | 180, 126, 131 | 91, 92, 84 | 82 | |
| Its sockets; refused lookups | 1,111, 194, 187; 949, 0, 0 | 180, 218, 185; none | 182; none | 500: **met** |
| H9, s | 61.5, 52.4, 54.5 | 51.3, 42.7, 36.6 | 43.7 | 35: **missed** |
| Its first certificate, s | 9.7, 9.4, 8.9 | 8.0, 6.2, 5.5 | 6.2 | |
| Its sockets | 1,017, 919, 861 | 452, 453, 434 | 441 | 500: **met** |

No answer was wrong and no live host was marked in these runs. In the runs with liars, a replica lost 22 to 47% of its time. I replaced r6's machine after the first pair, since it lost up to 54% in both runs.
In the second run with the changes, r1's machine lost 26 to 46% throughout, and no machine of the base's second run did.

**H8 is 1.32 times as fast by the medians, and 1.49 in the one pair on quiet machines.** I had expected a base of 53 s, from the earlier table, and so took 31 s for nearly enough. These machines have AVX-512 and run the base in 41 s when nothing disturbs it.
The changes also remove the collapse, which made the first pair 2.4 times as fast. **Healthy H1 has not improved.** Cheaper signatures gained about what [the size mark's fsync](#what-stands-in-the-way) has cost since the base.

## Where the time goes

This is the third run of ce4f26b9, which had the least stolen time.

| | First issuance | All at once, two paused (H8) | Cold restart (H9) | Peak churn (H1) | With two paused (H1) |
|---|---|---|---|---|---|
| **Time** | 38.6 s | 28.8 s | 36.6 s | p50 214 ms, p99 306 | p50 237 ms, p99 497 |
| [The limit](where-the-time-goes.md#the-first-table) | 9 s | 9 s | 9 s and the start | 175 ms | 175 ms |
| The busiest replica's processor time, on 4 cores | 26 s | 21 s | 28 s | | |
| Hosts: 50%, 90% and the last have finished, s | 17.9, 33.0, 38.6 | 15.8, 24.6, 28.8 | 24.9, 34.3, 36.6 | | |
| Their machines, s | 37.9, 38.6, 38.6 | 26.5, 28.8, 28.8 | 36.1, 36.6, 36.6 | | |
| The long tail | 5.6 s | 4.2 s | 2.3 s | p99.9 352 ms | p99.9 596 ms |
| A request's p50 and p99, s | 17.9, 37.3 | 14.3, 26.6 | 24.0, 36.0 | | |
| **Replicas that run,** %: computing; sending; disk; stolen; waiting | 43; 19; 1; 1; 36 | 50; 20; 2; 1; 27 | 50; 23; 2; 1; 23 | 27; 27; 4; 2; 39 | 28; 26; 4; 1; 40 |
| **Relays** | 25; 26; 0; 13; 35 | 12; 22; 0; 11; 56 | 28; 34; 0; 11; 26 | 13; 22; 0; 14; 51 | 11; 20; 0; 15; 53 |
| **Machines of hosts** | 25; 22; 0; 6; 46 | 25; 18; 0; 8; 49 | 33; 36; 0; 9; 22 | 18; 16; 0; 9; 57 | 18; 12; 0; 10; 59 |
| **A request waits,** mean in ms: in a relay's queue; in a replica's | 0; 10 | 10,300; 720 | 1,800; 470 | 0; 2 | 0; 2 |
| For a proposal; the decision; execution | 130; 80; 50 | 190; 180; 90 | 260; 130; 120 | 52; 78; 8 | 48; 102; 9 |
| For the signature; the head | 170; 20 | 300; 10 | 290; 40 | 22; 42 | 24; 47 |
| Share of the time in which a window is full | 10% | 97% | 73% | 0 | 0 |
| The event loop is busy; execution | 39%; 32% | 55%; 48% | 51%; 47% | 47%; 13% | |
| The last | the first site, 3 s after the second | the first site, by 1.2 s | no site | a view change at second 9 | the fault: 596 in its 2 s |

## What stands in the way

- **H8:** the busiest replica needs 21 s of its four cores, and the target was 24.5 s. The replicas wait for 27% of the time, with the window of 4,096 unexecuted requests full for 74% of it: 20,480 requests at 0.46 s allow 44,000 a second.
  A window of 5,120 gained 6.5% in the simulator. It was not kept, since it had no run with liars or at an overload. The first 6 s also run at about 60% of the rate. 18 s needs a third less work too.
- **H9:** 28 s of a replica's cores, and 5.5 s until the first certificate. The machines of hosts are idle for only 22% of the phase and make 390,000 handshakes, so [the ramp](cold-restart-work.md) is mostly the generator's.
- **H1 with faults:** a lying pair costs [230, 160 and 215 ms](view-change-latency.md), and a paused pair one step less. With five members every quorum needs the slowest, so the undisturbed intervals have a p99 of 280 to 520, and of 415 to 890 if one machine loses 45% of its time.
- **H1 healthy:** the median is 30 to 40 ms above the limit. Each vote now waits for two fsyncs in sequence: in the first pair, an undisturbed follower's WAL was busy for 24 to 39% of the time against 18 to 35 in the base, and its disk for 12 to 17% against 7 to 13.
  To sync both directories at once, the key directory would need a copy of each group of votes. That was not built, nor was the return of the leadership to the largest site.

## Open

- **Correct leaders are deposed.** With the changes that happened in 2 of 6 healthy churn phases and 2 of 9 first issuances, and never in an enrolment. The base had none in 3 churn phases and 6 first issuances, and lost two leaders in each of 3 of 6 enrolments.
  In the quiet run three members found the decisions late against deadlines of 238 to 260 ms. A later trace showed that [the leader's own machine was slow](bugs/consensus/correct-successor-deposed.md#the-first-leader).
- A member that was 240,000 entries behind at the start of a cold restart needed 20 s to open its data, and served nothing during the burst.
- H10 is as before: 71, 71 and 59% of the commits reach a caller, against 85, 68 and 59. A quiet host's longest wait was 10.2, 14.7 and 13.5 s, against 6.4, 12.1 and 8.4, which is worse in each pair.
