# One leader monitor, signatures before the vote, and relayed proposals

## Problem

Each leader fault had been given a trigger of its own, and the next one passed between them.

| Fault | Effect | Why no trigger fired |
|---|---|---|
| One slot in 15 is withheld for 850 ms | p99 931 ms, never replaced | The other slots filled the pipeline, which stopped the leader's clock. |
| Batches of invalid requests | p99 2,533 ms | Each leader was allowed 24 of them, and its pipeline. |
| Two members are starved, and shares withheld | p50 180 ms | Two complaints end no view. |
| Backups forward bursts of waste | a correct leader is replaced | The senders' allowances exceeded the leader's. |
| Batch times in a sawtooth | 87 minutes of log age in 3 s, simulated | Slots were validated out of order. |

## Decisions

A prototype gave each change's own gain in simulated p99: 2,312 to 137 ms for verifying before the vote,
248 to 105 ms for relaying, and 997 to 72 ms for timing requests until they are decided.

**Prepare in order.** The state takes a step back of more than twice the skew bound for a clock correction. One member that
validates two slots in order never accepts such a step, and any two quorums share a correct member. As a voting rule it also
protects state version 1. A budget of age against the monotonic clock was not built: it would refuse a correct leader's
batches after a clock correction.

That first held only within a view: two faulty leaders could [interleave hidden certificates](leaders-across-epochs.md), for
8 minutes where I had guessed one. Refusing times far above a member's earlier votes would deadlock after an outage, and a debt of age in
the state would not cover version 1. Instead a view change reserves its sender's highest voted slot, and the new view fills up to it with
null batches. A faulty member can so add 32 null batches to a view change. A reservation is a certificate without endorsements,
so existing WALs keep their format. My first version also reserved after an admin recovery, and the simulator forked: a null batch
replaced one that only logs held. The epoch of a recovery therefore has no reservations.

**Verify before the vote**, which reverses [an earlier choice](validity-at-execution.md). Only the checks that need no state
moved, so no dispute arises. The leader must check first, or a backup could have it replaced. Each sender has its own queue.

**Relay.** Pulling on a peer's prepare vote would cost two more delays, so backups push up to 8 KiB. Above that they push
the leader's vote, and a member asks one holder. Asking f+1 was rejected, since it triples the traffic on a link that is already slow.

**No load threshold.** The prototype's monitor was off above a queue length, and replaced correct leaders during enrolment.
Here load extends the deadline continuously. Stopping the clock while the pipeline is full was rejected, since a leader can keep
it full. The time from a decision to its committed head counts instead: it needs a quorum's processors and disks, and no leader.

## Tuning

The deadlines, the decay and the highest reserved slot have [changed since](latency-by-stage.md).

Each member's inputs were recorded in five healthy runs of 20 s at 270 requests a second, on 32 cores with a load average of
127 to 163, and replayed through variants. The table gives the third largest share of the budget that a member used; 1 ends the view.

| Slow steps allowed | A tick is late after | Decay | Five runs | Median deadline, ms |
|---|---|---|---|---|
| 3 | 25 ms | 2 s | 1.0, 0.3, 0.4, 0.7, 1.4 | 111 to 290 |
| 3 | 10 ms | 2 s | 0.7, 0.3, 0.2, 0.6, 1.0 | 112 to 295 |
| 3 | 10 ms | 8 s | 0.2, 0.1, 0.1, 0.3, 0.8 | 172 to 361 |
| **5** | **10 ms** | **2 s** | 0, 0, 0, 0, 0.2 | 139 to 401 |
| 7 | 10 ms | 2 s | 0, 0, 0, 0, 0 | 165 to 506 |

The first row was my first guess, one step per write, and it did replace a correct leader on a busy machine.
An allowance of 0.5 ms per queued request let two censoring leaders delay renewals by 1.37 s; 0.25 ms gives 0.86 s.

## Results

`septet-fleet sites` on the same shared machine, at load averages of 22 to 113. Runs at 270 a second last 15 s, in which
two replacements affect over 1% of the requests. "Before" already prepares in order, which alone gets `withhold-slot` replaced.

| Run | Before | After |
|---|---|---|
| Healthy, three runs: p50; p99, ms | 55, 72, 57; 76, 156, 87 | 59, 66, 62; 80, 98, 110 |
| `withhold-slot`: p99 | 501 | 319 |
| `invalid-batches,invalid-requests,slow-names`: p99 | 2,533 | 206 |
| `slightly-slow-leader,no-shares,starve-minority`: p50; p99 | 180; 244 | 60; 153 |
| 160,000 at once: seconds | 19.6, 19.0, 19.7 | 29.4, 20.0, 23.9 |
| 80,000 at once: seconds | 7.9, 9.7, 6.2, 5.5, 4.4 | 12.1, 13.0, 5.6, 5.1, 5.7 |
| The same: seconds of user time, hosts included | 107, 106, 109, 105, 98 | 113, 114, 110, 108, 108 |
| Six more pairs: seconds | 7.2, 9.8, 9.8, 5.7, 5.1, 10.8 | 6.6, 8.5, 10.9, 5.9, 5.8, 5.7 |
| The same: seconds of user time | 145, 139, 132, 119, 118, 128 | 140, 144, 134, 130, 112, 120 |

Only the builds of the last four rows differ in nothing else. A burst takes 2% more processor time. Its duration varied more with the
machine's other work than with the build. It was longer in nine pairs of 14, and needs measuring on idle machines.
No burst changed the view, nor did enrolling 6,000 hosts, 5,000 requests a second, or WAL writes delayed by 10 to 50 ms.

The tuning constants of the monitor, the watches and the waste limits went from 25 to 22, those of relaying and verification included.
Their files grew from 1,052 to 1,307 lines.

## The rules as built

A member times each request until it is decided. While at most eight requests of an entry replica await execution, all members
forward and time them. Under load they do so only for control operations, and for the oldest requests that are late.

| Term of the deadline | For the proposal, if all members time it | For the decision | Measured as |
|---|---|---|---|
| Margin | 25 ms | 25 ms | more if the decision would get under 75 ms |
| Round trips | 1 | 2, or 3¼ after the member has sent a bundle | the time within which a quorum answers |
| Slow steps | 3 | 5 | the member's slowest recent write, event loop delay, or commit of a decided slot less one round trip |
| Verification, unless the load is light | 2 | 2 | the member's slowest recent check of a proposal's requests, up to 250 ms |
| Each queued request, up to 512 | 0.25 ms | 0.25 ms | the member's own queue; beyond 64, without those that distance keeps in the window at 2,000 a second |
| Each further request in progress | 0 | 0.15 ms | up to two thirds of a round trip in all |

The timers stand still while decided slots wait and no head has committed for a round trip and 250 ms.
Time during which any request is past a deadline is **lateness**, and so is a missing heartbeat. A member complains once
lateness adds up to one proposal deadline, or ten slow steps if that is more; that budget refills in 30 s. It also complains once a request of its own, outside a bundle, has had no proposal for a deadline and a budget; [for a deadline alone](view-change-latency.md) if the leader is unusually silent, or has inherited both the request and a spent budget. With sites 20 ms apart a
leader that stalls is replaced after about 110 ms. A view ends on f+1 complaints. After more than f view changes in quick
succession the deadlines double with each. The first f of those leaders share one budget for two deadlines, which [bounds what they can add](latency-bound.md).

| Observation | Reaction |
|---|---|
| A member forwards or proposes a malformed or badly signed request | its requests are ignored for 2 s; a complaint if it leads |
| A member sends any invalid message | each of its connections is read at 1 MiB/s for 2 s |
| A member forwards over 500 requests a second that add no entry, after a burst of 6,144 | it is held to 600 requests a second for a minute |
| A member sends over 20 ceremony steps or votes on silent hosts a second that are refused, after a burst of 64 | its further ones are ignored |
| A leader proposes more of either kind than all members together could forward, or repeats one in a batch | complaint |
| A batch exceeds [one of its limits](batch-limits.md) | complaint |
| Over one batch a second adds only its seal, after a burst of 32 | the leader holds requests that a dry run refuses, for up to 500 ms; members time those a second later |
| Over four such batches a second, after a burst of 256, do not start with a request that was valid in the last 17 slots | complaint |

From state version 3 on, a batch examines at most eight ceremony steps, votes on silent hosts and root signatures of one member that it then refuses, and refuses the rest unexamined.
Once a batch of mostly refused requests is executed, it no longer counts as a slow step.

## Open

- A leader can pad batches above 8 KiB and starve two members. Their fetch [delays a head](bugs/consensus/starved-members-extend-deadlines.md) by up to half a round trip, which counts as a slow step.
- A member learns that all disks have become slow only from its own write, so the first such stall replaces one leader.
- A site that reaches only four members gets proposals, but no quorum of votes or shares. Its hosts must use another site.

One run each of `sim/worstcase`, with r1 and r2 faulty from the third of 12 s at 270 requests a second. Each row ends with both replaced, except the first two.

| Behaviours | p50, ms | p99, ms | Longest stall, ms |
|---|---|---|---|
| None | 58 | 69 | 17 |
| `starve-minority,no-shares` | 63 | 73 | 28 |
| The same with `pad-batches` | 64 | 146 | 61 |
| `slightly-slow-leader,starve-minority,no-shares` | 64 | 106 | 72 |
| The same with `pad-batches` | 64 | 183 | 95 |
| `slow-leader,no-cosignatures` | 63 | 154 | 215 |
| The same with `pad-batches,starve-minority` | 63 | 153 | 214 |
