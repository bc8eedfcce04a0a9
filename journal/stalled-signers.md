# One sign of a stalled signer repeats all its sessions

## Problem

At peak churn a coordinator starts an [early session](early-signing.md) for each slot, so about ten include the leader and its successor at the moment when those fail.
Their batches are still decided, but each session waited for its own timeout of 87 ms and then for a round trip. In the simulator that was 165 ms after execution, for about 150 ms of requests.
The slowest 1% of a phase of 20 s is 200 ms of requests, so these alone nearly decide p99.

On noisy machines it was worse, for two reasons:

- Each timeout added 155 ms to a member's lateness, which halves in a minute. Correct members so had seconds of it, and a paused one that had less was chosen again until its own had grown.
- A competitor could include the second paused member, about which the coordinator knew nothing.

## Design

Every member broadcasts a cosignature for each slot. That measures how long after the coordinator it executes, whether or not it is a signer, and costs no message.

| Rule | Purpose |
|---|---|
| A member's timeout is its usual lag and half a round trip, and at most the former timeout | 35 to 43 ms for a near member, in place of 87 |
| A member is stalled if its cosignatures are that late, or if it has answered neither an overdue session nor a later one | The first finds a paused member, and the second one that only withholds shares |
| Each session that awaits a stalled member gets a competitor without any, even before its targets exist | That competitor is an early session too, and often in time |
| The timeout grows to the full hedge timeout as the upper half of the credit is spent | False alarms settle at the budget of an eighth, and leave credit for a fault |
| Lateness is the delay that a member has caused. It counts from the member's own cosignature of the targets. | A pause delays both messages, so a correct member on a noisy machine stays ahead of one that delays its shares |
| Late cosignatures have a sum of their own, for signers and others alike. Either sum counts only beyond twice the most in the best signer set. The rest of the rank is the usual lag. | Members that pause alike are chosen by distance, and one that pauses more is not probed with requests |

The sizes are unverified, and [only an increase counts](bugs/consensus/liar-forges-its-progress.md). A liar's claim affects only whether that liar is chosen, and for how long it is awaited, which is never longer than before. No message or signed byte changes.

## Results

One coordinator in virtual time, sites 70 ms apart, a slot every 11 ms, and a fault of the leader and its successor after 30 s. With noise each machine pauses four times a second, for 12 to 300 ms with a Pareto distribution;
those cells are the mean of four seeds. The table has the milliseconds of requests whose signature took over 130 ms after execution, in the 1.3 s around the fault.

| Coordinator | Fault | Before | The second and third rule, with the old timeout | All rules |
|---|---|---|---|---|
| Outside the leader's site | paused | 88 | 33 | 0 |
| | paused, noise | 261 | 68 | 77 |
| | withheld shares, noise | 258 | 159 | 68 |
| In the leader's site | paused | 143 | 33 | 0 |
| | paused, noise | 368 | 341 | 90 |
| | withheld shares, noise | 374 | 393 | 132 |

| With noise and no fault | p50 | p99 | Sessions repeated |
|---|---|---|---|
| Outside the leader's site: before; after | 36; 37 | 158; 122 | 3%; 15% |
| In it | 66; 66 | 170; 151 | 6%; 17% |

So the price is up to an eighth more signatures on noisy machines. On quiet ones no session is repeated.

In the whole simulator (`worstcase -short -round-trip 70ms -rate 1550 -change-rate 1000 -relays 6`, two leaders paused, one seed), the requests that arrived in the 100 ms around the fault
had a median of 165 ms from execution to signature and of 320 ms in all. They now have 71 and 212.

The tables above precede the last rule: a pause then counted only in a member's sessions, for an eighth of its delay. These are the p50 and p99 outside the leader's site without that rule, and with it:

| Case | Without | With |
|---|---|---|
| Noise, no fault | 37; 116 | 23; 109 |
| A third of the noise, no fault | 36; 81 | 35; 77 |
| No noise; two members delay all their messages for 100 ms in each second | 35; 69 | 35; 37 |
| Noise, and the same two | 39; 128 | 38; 145 |
| Noise, and two whose shares are 100 ms late | 40; 166 | 40; 165 |

So liars gain up to 17 ms at p99 on noisy machines, where they may now pause twice as much as a correct member. With little noise, one long pause still displaces a near member for a minute.

## With real processes

    bin/septet-fleet large --hosts 10000 --instances 100000 --relays 9 --resolvers 100 --duration 8s churn@10 faulty-churn@10

e7994b54 alternated with the same commit with the issuer of 8ae55878, on one 32-core AMD EPYC VM. Both had a temporary trace of each request. So the figures include [the changes for bursts](signing-in-a-burst.md) and the aggregation on the loop.
Other tenants disturbed the first two runs of the old issuer most. Times are in ms.

| | Old issuer | New issuer |
|---|---|---|
| Healthy: p50 | 200, 208, 178 | 178, 174, 176 |
| Healthy: p99 | 265, 240, 221 | 209, 213, 219 |
| Healthy, the two small sites: median from execution to reply | 37 and 11, 39 and 38, 38 and 8 | 7 and 8, 7 and 9, 8 and 9 |
| Two leaders paused: the longest from execution to reply, in the second around the fault | 324, 327, 324 | 135, 116, 119 |
| The same for the requests that the stall has held | 183, 179, 171 | 100, 93, 84 |
| The longest from arrival to execution | 504, 557, 498 | 565, 561, 560 |
| p99 of the faulty phase, which is 8 s long | 621, 604, 520 | 587, 575, 570 |

The old issuer kept choosing a paused member for half a second after the fault, which the simulator had not shown. **The faulty phase's p99 did not improve beyond its spread.** The view change decides it, and that was
60 ms longer in all three new runs and in one old one. I found no mechanism by which signing lengthens it, and in the simulator it does not.

## What failed

- **Repetition alone** (middle column) ran out of credit in the leader's site, whose signers normally answer after 62 to 70 ms. A quarter of the sessions were repeated, and after the fault some waited 4 s for their expiry.
  Hence the growing timeout, the quarter of the credit that predictions may not spend, and the last rank for a member that has lagged for a whole hedge timeout.
- **Lateness as four times the delay beyond the timeout** did not separate liars from noise. With shares 100 ms late, the median in the leader's site was 103 ms, against 77 before. Counting from the cosignature gives 69.
- **The tolerance with pauses counted only in sessions** let the two that delay all messages return after each decay: p99 was 86 ms without noise.
- **Pauses beyond the usual lag.** A liar could raise that in small steps, and delay half of the sessions by a timeout for nothing. I found that by reading. Pauses now count from the recent minimum, for each batch.
