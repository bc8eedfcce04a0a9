# The tail at peak churn, with two faulty replicas

## Problem

At 1,550 certificates and 1,000 other requests a second, through 18 relays in regions 70 ms apart, p99 must be 250 ms, and 400 ms with any two replicas and 5% of the relays faulty.
On 44 machines it was 267 to 333 ms, and 734 to 977 ms with the leader, its successor and one relay paused. The longest stall was only 325 ms, but requests took up to 1.5 s.

A phase lasts 20 s, so its slowest 1% is 200 ms of requests. A single stall whose slowest request takes T therefore gives a p99 of about T - 200 ms, and T - 600 ms in a minute.

## Method

    internal/testing/sim/sweep/build.sh /tmp/worstcase worstcase
    /tmp/worstcase -short -round-trip 70ms -rate 1550 -change-rate 1000 -relays 6 -log -case "pause 14 46 r1,r2 pause 3 --instances 5400 --rate 270 --hosts 1000"

That simulates 4.5 s in about a minute, and weights them as a run of 20 s. One relay is silent. A temporary overlay printed each request's stages at its entry replicas, and each signing session.
The faults all apply to the leader and its successor:

| Name | Fault |
|---|---|
| paused | `pause` |
| stalling | `favour-accomplices,reserve-slots,discard-requests,drop=proposals+votes+shares` |
| censoring | `favour-accomplices,drop=forwards+proposals,duplicate-requests:by=r2:duty=107ms/2s` |

## Changes

p99 and the slowest request, in ms; one seed. Each row includes those above it. The changes of one row were not measured separately.

| Change | Paused | Stalling | Censoring |
|---|---|---|---|
| Before | 627; 1,089 | | 1,184; 11,842 |
| A stall is no load; stuck windows; skipped requests; three entry replicas for each site; a larger signing quota | 592; 820 | 612; 807 | 667; 907 |
| A quorum's acknowledgements release a bundle after a view change; a draining replica is not abandoned | 555; 800 | 593; 776 | |
| A complaint about an own request without a proposal; a view change verifies no vote twice | 498; 727 | 520; 708 | |
| Carried-over slots take none of the new leader's window | 383; 591 | 542; 756 | |

- **A stall counted as load.** The replicas declined the copies of requests just when the faulty leaders, as entry replicas, held the originals. Afterwards those served other
  requests, so the relays took them for a draining backlog, and sampled one held request in 5 s.
- **A paused primary blocked a relay's queue.** Only another replica's result exposed it, and during a stall there is none. A host's second request had the same wait behind a paused relay.
- **A late copy exposed a correct replica.** It won by a moment after the stall, and a third of that region's requests then crossed regions for 30 s: 275 in place of 208 ms.
- **Each copy is signed.** Two relays with three replicas each made 4.8 copies on average, and one replica coordinated 1,230 signatures a second, at a quota of 1,250.
  The rest took the bulk lane, two round trips more. The price of the larger quota is that a lying coordinator can draw 2,000 shares a second from each signer.
- **Only a new leader's first proposal was exempt from its window.** The bundles with the stall's requests arrived a moment later, and waited 140 ms for the old slots.

Without a change of the leader, the liars that I combined by hand gave at most 234 ms: withheld and late shares, discarded and duplicated requests, and a leader 25 ms late.
At 270 a second and 20 ms, behind 12 relays, the simulator gives 64 ms healthy, 76 paused and 118 stalling.

A search of 60 pairs (`-short -round-trip 70ms -rate 400 -change-rate 200 -relays 2 -relay-fault drop-outcomes -generations 4 -size 10`) estimated at most 424 ms.
Its four worst had a view change, which a short run can weight as if it recurred. None was run in full.

## With real processes

    GOMAXPROCS=4 septet-fleet sites --setup-time 5s --round-trip 70ms --relays 9 --fault pause --fault-after 3s --relay-fault pause --faulty-relays 1 -- --instances 31000 --rate 1550 --hosts 3000

630d67a8 against the same with these changes, alternating on a 32-core AMD EPYC VM, without lookups or other requests. The healthy runs last 8 s, and include the start of the load.

| Case | Before, p99 | After, p99 | Before, p99.9 | After, p99.9 |
|---|---|---|---|---|
| Healthy | 266, 241, 264 | 294, 235, 249 | 312, 289, 342 | 369, 310, 317 |
| Two leaders and a relay paused | 562, 575, 570 | 363, 375, 369 | 709, 730, 726 | 503, 512, 528 |

The runs of 100,000 hosts with these changes had replicas whose machines withheld 38 to 57% of their time. They gave 331 to 352 ms healthy and 1,002 ms paused, and do not compare with the earlier ones.
With three copies in place of five, a request has fewer ways around a slow entry replica; that cost was not measured.
In their burst, hosts sent 0.5 million hedges where they had sent 3.9 million, since a relay now states how long its backlog takes.

## Hop by hop, at the full size

A temporary patch logged each request's stages at its entry replicas, and each signing session. The run had 100,000 hosts on 43 machines with about 9% of stolen time, and the leader in the site of three.
The machines' clocks differed by up to 60 ms, so each duration comes from one clock. The table has the means in the fastest entry replica of the host's site, in ms, for the second of three healthy phases.

| Stage | Distance alone | Middle fifth | Slowest 1% | Slowest 1% with r1, r2 and a relay paused |
|---|---|---|---|---|
| Host and relay, both ways | 0 | 16 | 32 | 7 |
| Queue and verification | 0 | 3 | 4 | 1 |
| Until the proposal arrives | 70 | 79 | 103 | 370 |
| Until the decision | 70 | 80 | 88 | 111 |
| Execution and fsync | 0 | 9 | 15 | 34 |
| Signature and head | 0 | 43 | 78 | 125 |
| **Whole** | **140** | **230** | **320** | **648** |

The limit is 140 while the leader is in the site of three and all five of two sites are correct, and otherwise 175. The second column is that of a host outside the leader's site. Those had a median of 237, and the others 203.

- **No stage waits for a limit or a timer,** except 7 ms for the next proposal. About fifteen hand-offs between machines, goroutines and disks each add 3 to 8 ms, and a quorum waits for the slowest.
- **The signature is the largest excess.** The leader's site should execute 35 ms earlier than the others, and leads by about 20. So the last cosignature arrives 25 ms after the entry replica's execution, and the shares need a job more.
- **Each certificate was signed 4.2 times, not 3,** since the relays of a site chose different replicas. One that had once replaced a relay's first choice stayed its second for ever, which now ends with the penalty (d9e82d82).
  The next run had 4.24 again, heads included. Its phases followed the first issuance by at most 40 s, and at the end of a burst a relay demotes a correct replica for 30 to 45 s, when a late copy wins. A run 100 s after the first issuance had 3.70, of which about 0.3 are heads. No gain in latency is measured.
  The change first applied to every caller, which broke a test of stale lookups that I had not run. It now applies only to relays and to the choice among them.
- **Any pause of 20 ms collects enough requests for a bundle,** which waits for acknowledgements, and extends the leader's deadline for the next 700 ms. On one saturated machine 43% of the slowest 1% were in one, and all after a view change.
  Quiet hosts' requests now form none at a light load (f7510a9e). With that rule alternating every 3 s, p99 was 307, 312 and 371 with bundles, and 310, 286 and 306 without. In the simulator, paused leaders went from 386 to 363, and stalling ones from 558 to 546.
  Those figures are for a first version, which sent no bundle at all at a light load.

**Wrong guess: signer selection.** Coordinators do choose a distant signer in most sessions, since 2 to 10% of all sessions are falsely overdue, and each counts for minutes. I ranked early sessions by their mean latency and
their rate of timeouts (6ef5f3f4, removed in c2c3a39d). In a unit test a member that had paused once was then replaced in 9% of the sessions, not 100%. At the full size, with one variant for each coordinator in one run:

| From execution to signature, three phases | Median | p90 | p99 |
|---|---|---|---|
| Unchanged, r4 and r6 | 43 to 50 | 67 to 86 | 105 to 166 |
| Means, r7 | 45 to 48 | 66 to 84 | 102 to 142 |
| Means, and timeouts ignored, r5 | 35 to 36 | 63 to 64 | 104 to 146 |

A liar may delay 0.4% of the sessions before p99 suffers, and correct members exceed that. So the 10 ms of the last row cost the defence against liars.

## Liars replaced correct leaders

With two liars, one false complaint ends a view. In one run they so replaced three correct leaders within 30 s, and each cost a spike of 600 to 950 ms.
The trace showed why. With five members left, a correct leader's decisions take a median of 171 ms and a p99 of 243, against a deadline of 220 to 240. That deadline ignores requests in transit, so it ignored the load.

| Deadline, ms | Lateness in 15 s at r4 to r7, ms; the budget is about 115 in 30 s |
|---|---|
| 220 | 900 to 1,264 |
| 245 | 147 to 274 |
| 270 | 2 to 29 |

Requests in transit now add up to two thirds of a round trip to the deadline of decisions, which is 47 ms here and nothing at 270 a second. The deadline of proposals, which detects a stall, is unchanged.
A slow leader can use those 47 ms too. In the simulator, with proposals 40, 70 and 100 ms late, p99 went from 327, 321 and 327 to 252, 352 and 380. The first leader now stays, at a median of 235 in place of 195.

At the full size the same liars then replaced no correct leader in 60 s, and p99 was 562 in place of 797, one run each. Healthy phases had 312 and 331, and those before these changes 289 to 357.

## 40,000 hosts, 20 ms apart

`tools/fleet/measure-hosts h2` on a 32-core AMD EPYC VM, three runs of c2c3a39d's changes: p99 76, 77 and 77 ms healthy, and 83, 84 and 97 with r1, r2 and a relay paused. p99.9 was at most 137 and 207. One run without
the last two changes had 77 and 88, and its replicas used 27.0 processor seconds against 24.7 to 26.4. One more run of a traced build is discarded: the hypervisor withheld a quarter of its time, and p99 was 382.

## Options that lost

All on paper.

| Option | Why |
|---|---|
| A copy is signed only if it is not cancelled within a round trip | Two signatures in place of three. But a region whose two replicas discard requests then has 355 ms before any noise, in place of 275. |
| The second relay asks only f replicas | Liars that see a request from one relay know that the other is their accomplice. |
| The deadline for the proposal, with its budget, for every request under load | A healthy leader's slack would fall from 70 to 28 ms, and real members already complain now and then at 70. |
| A shorter timeout for early signing sessions, from their measured latency | It gains 36 ms for the requests in flight at a fault. Each false alarm ranks a near signer last for a minute. |
| A successor that is drawn after the fault | Two faulty leaders would follow each other one time in six. But the members must agree on each view's leader, which makes it a change of safety. |

## Open

Two leaders that stall in turn cost 230 ms until the first complaints, 190 ms for the second leader, and 330 ms until the receipts. [Later changes](view-change-latency.md) took about 90 ms off that.
A run of 20 s with that fault still misses 400 ms.

A healthy p99 of 250 needs fewer hand-offs or quieter machines. Cosigning and signing at the prepare, with a rollback, would save one message delay and three hand-offs, and changes the safety argument.

The leader's site matters by 35 ms for a third of the hosts, and nothing returns the leadership to the largest site. An enrolment of 100,000 hosts in 10 s once [replaced three correct leaders](bugs/consensus/enrolment-deposes-leaders.md) in a second.

A relay could sample a demoted replica at a light load, to end a false demotion early.

Two tests of syncs allow two hedges at the start of a load, and three connections at a saturated cluster. They allowed none and one while replicas declined hedges, which let
[a liar hold its hosts](bugs/names/liar-holds-hosts-under-load.md). A resolver alone cannot tell the first slow reply from a liar's, so they stay.
