# Shortening the replacement of two faulty leaders

## Problem

With sites 70 ms apart, [two faulty leaders in a row](latency-at-peak-churn.md#open) stall requests for 540 to 955 ms in the simulator.
That page has the method. Here each of the run's two phases lasts 0.75 s in place of 2.

## The liar was too weak

A liar that favours its accomplices asked its node for the leader, which has no name during a view change. If a status message fell into that time,
the successor complained about itself, and the others took that for a resignation. So this release seemed to gain on 83329d92: 680 against 772 ms.
With the liar repaired it has 735, and no regression. A new behaviour, `censor-unwatched`, is worse than all earlier ones: the successor proposes the
eight requests of each member that all members time, and no other.

## Changes

p99 and the slowest request, in ms; one seed. Each row includes those above it.

| Change | Paused | Stalling | Censoring the unwatched |
|---|---|---|---|
| Before | 352; 540 | 545; 735 | 565; 955 |
| The first three below, and no second budget | 323; 505 | 509; 713 | 414; 674 |
| The deadline starts at the entry of the members | 324; 507 | 477; 685 | |
| Several batches | 309; 483 | 456; 648 | |

**Stalled requests travel before the view change.** Once a member's oldest request is past the deadline for its proposal, it sends its unproposed requests to all, as a bundle
that names no leader. Members verify them into their caches and acknowledge them to all. The next leader, whichever it is, verifies nothing and sends references.
That work would follow the view change anyway. An allowance of 2,048 requests and 500 a second for each sender bounds what a liar gains. Beyond it they are verified later, as before.

**A silent successor is passed over with its predecessor.** A member that starts to complain, and has not heard the successor for 125 ms, signs a complaint about the next view too.

**An excessive reservation waits.** A liar's view change could reserve all 32 slots, which left the new leader one batch for two round trips. It now prefers the other view changes for a round trip.

**The first successor gets no second budget** for requests that precede its view, and its deadline starts when the members are known to have entered the view.

**The stall's requests go in several batches,** without a hold. One batch of 1,200 took 31 ms to execute before any signature began, and held the next for 60 ms.
A new leader also starts with a spacing for two round trips, where it used to fill its pipeline in 60 ms, and from its sixth slot on spreads the rest over three.
That last step lowered the hump behind the stall from 260 to 235 ms.

## Noisy machines

On 43 machines with a fifth of their time stolen, only one member's monitor complained about a paused leader. The others waited for the timeout of 500 ms.
A member's slowest recent step counts 13 times in the limit for its own requests, and was about 40 ms.

Seven replicas, three relays and their hosts on four cores showed the same: a healthy p99 of 436 ms, and complaints after 420 to 470 ms. Yet in 23 s of that load no link was silent for more than 108 ms.
Slow machines delay proposals through their queues, and keep sending messages meanwhile. So each member now keeps the longest silence of any peer, which decays in 10 s.
A leader that is silent for twice that, and at least 200 ms, gets no budget for a request that is past its deadline. Members that send bundles are exempt, as before. On quiet machines the old limit comes first.

The same figure replaces the fixed 125 ms after which a successor is skipped. On saturated machines that had skipped two correct successors in one view change.

The price: a correct leader that alone pauses for over twice the longest recent silence is replaced, where the noise used to excuse up to 500 ms. A lying leader keeps sending messages, and gains nothing and loses nothing.

**A stall filled the queue, which extended the deadline.** Each queued request adds 0.25 ms to the deadline and to the budget. A member that gets 1,900 requests a second
so added 1 ms for each that passed, up to 450 ms in all. With real processes its complaint came 220 ms after the first. The simulator's members get about 1,000 a second, and hardly showed it.
At a light load the queue now counts as it was when the oldest request became the oldest.
My first version applied that to every deadline. One healthy run at the full size then replaced a correct leader, with three of four complaints for late decisions, at deadlines of 236 to 263 ms.
I could not tell whether the change caused it. It now applies only to the rule for own requests, so lateness adds up as before. The figures below precede that.

**A correct first successor kept the spent budget** for 30 s, so one late decision replaced it. With two liars that complain, that happened within 1.3 s in two of six runs on four cores.
It now gets its own budget after two deadlines without a complaint. In those six runs its first proposal came at least 39 ms before the new, shorter deadline at each of four members.

## Safety argument

No change touches what a member may vote for, or when a vote is durable.

- A view still ends only on `f+1` signed complaints about it. Safety does not depend on when or why views end. An advance complaint is signed at one instant of a complaint,
  under the condition on which its signer would complain just after the view change. It lapses with the complaint or after 300 ms. Liars can store it, as they can any complaint, and end that one view.
- The leader may choose any quorum of view changes, and still does. Its wait for others ends after a round trip, so a correct member's high reservation delays the view and cannot block it.
- A bundle without a leader changes how a proposal travels, and fills a cache of stateless checks. No member pools or times its requests.
- The entry delay is a maximum over members, so a liar can only raise it to the earlier half round trip. It omits the new leader and the replaced one. If the replaced one is correct, late and needed, its delay comes out of the margin.

717bba9d accepts all of these messages. It overwrites an advance complaint with the ordinary status that follows, and stores a bundle without a leader and acknowledges it to nobody. So none waits for state version 5.
Two runs with real processes at version 4 passed a paused pair under load: one with two replicas of 717bba9d, and one with three that included the next leader.

## With real processes

    septet-fleet large --hosts 9000 --instances 50000 --resolvers 100 --relays 9 --fault FAULT faulty-churn@20

Alternating on a 32-core AMD EPYC VM. "After" has all changes up to the rule for silence, and lacks the last two of the noisy machines. The host withheld between 0 and 12% of the time, and p50 follows that.

| Fault | Before: p50; p99 | After: p50; p99 |
|---|---|---|
| Paused | 214, 261, 201; 688, 872, 415 | 300, 206, 203; 663, 470, 455 |
| Stalling | 221, 236, 208; 717, 646, 642 | 256, 218, 207; 805, 659, 633 |

**That shows no gain against liars.** Its logs exposed the growing queue: the third complaint about the successor came up to 77 ms after the first.
With so few instances, 3 to 37 requests of each run failed on both sides. In a small run that was because an instance's next event overtook its certificate.

With those two changes, and `--instances 200000 faulty-churn@5`, no request failed. The sides differ in all of these changes except the last step of the spacing:

| Stalling | Without | With |
|---|---|---|
| p99 | 675, 646, 650 | 562, 579, 549 |
| Longest stall | 514, 555, 564 | 443, 452, 427 |
| p99.9 | 1,535, 1,518, 1,585 | 1,426, 1,426, 1,434 |

That p99.9 is twice what the view changes explain, since [the relays declined copies during the stall](latency-without-a-view-change.md). The full size, with 18 relays and a paused pair, had 721.

A search of 60 pairs at 400 certificates a second found a worse one without a view change, with 471 ms: both replicas of a site answer 176 ms late. That is [now 237](latency-without-a-view-change.md).

## Open

- A lying pair still costs about 230 ms until the first view ends, 160 for the second leader, and 215 until the receipts. That gives a p99 of about 445 ms before any noise. Going lower takes a shorter tolerance for a correct leader's pause, or a successor that liars cannot predict.
- On noisy machines a lying leader still gets 13 slow steps, since it is never silent.
- Nothing returns the leadership to the largest site.

## Second reader

An independent tester read these changes and those of signing, and found no way to fork the log, lose a batch, crash a replica or stop progress. That is a reading and a sample, and no proof.
It found two regressions beside the view change: [a signer that forges its log size](bugs/consensus/liar-forges-its-progress.md), and [a leader that repeats its own bundle](bugs/consensus/leader-repeats-its-own-bundle.md).

- **Liars could still force an excessive reservation,** which is [now fixed](bugs/consensus/correct-successor-deposed.md). With `overrun-window` the leader fills the slots of one correct member and resigns, and the liars withhold their view changes. At 70 ms and 300 requests a second
  that replaced the correct successor too, with a p99 of 388 to 565 ms. The stalling pair gives 550. Before these changes `reserve-slots` alone replaced correct successors, and gave up to 828.
- **Correct successors are replaced less often.** Twelve simulated cases, at 20, 70 and 200 ms, had 18 view changes in place of 29. At 200 ms one paused leader still costs two.
- **A leader's pause is tolerated about as before.** At 2,550 requests a second, 100 ms replaced no leader in either version, and 150 ms did in both.
- **Mixed with 717bba9d,** at version 4: five runs under load, with paused, killed or lying leaders at 20 to 200 ms, verified every request and blamed no correct peer. So did a chaos run with five scenarios. One with nine new replicas passed too.
- **A link of 2 MB/s** gave a p99 of 489 to 579 ms around a paused leader, and 608 to 692 without the bundles of stalled requests; three runs each.
- 793 new seeds of the sweep passed. A search of 60 pairs with another seed estimated at most 287 ms at p99, so it missed the pair of 471 ms above.

## Options that lost

All on paper.

| Option | Why |
|---|---|
| Send the view change with the complaint | It saves 35 ms for each leader. But a member that leaves a view alone cannot vote until the next one. |
| Reuse the view changes for the second successor, which starts at once if the first does not | Safe if a member that has committed in between refuses. A lying successor gets one correct member to commit, and the correct leader then fails too. |
| A quorum of early complaints also ends a view | It saves 35 ms. With two liars it is the same as a shorter deadline. |
| Sync the WAL and its size mark at once | A mark that is one group ahead then means a power loss or a lost vote. Only a copy of that group in the key directory resolves it, and a group can have megabytes. |
| A successor that follows from the log | A lying leader stalls when its accomplice is next. Only a common coin prevents that, which needs a threshold scheme with unique signatures. |
