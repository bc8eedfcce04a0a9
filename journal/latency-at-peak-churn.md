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

Two leaders that stall in turn cost 230 ms until the first complaints, 190 ms for the second leader, and 330 ms until the receipts. Each is near what its message delays and margins allow.
A run of 20 s with that fault therefore misses 400 ms. The wait for the acknowledgements of bundles is another 35 ms of it.

The healthy p99 of real processes is 70 to 130 ms above their median, against 35 in the simulator. That tail is not decomposed. The first suspect is signer selection, in which one timeout outweighs a region's distance for minutes.

Two tests of syncs allow two hedges at the start of a load, and three connections at a saturated cluster. They allowed none and one while replicas declined hedges, which let
[a liar hold its hosts](bugs/names/liar-holds-hosts-under-load.md). A resolver alone cannot tell the first slow reply from a liar's, so they stay.
