# Two delays that no view change explains

## Problem

A request goes to two relays, and from each to three replicas, so that no faulty one delays it. [Two measurements](view-change-latency.md) showed that the copies were sometimes missing.
A temporary overlay printed each attempt of each call in the simulator, with sites 70 ms apart.

## Copies waited for the primary's window

    /tmp/worstcase -short -round-trip 70ms -rate 400 -change-rate 200 -relays 2 -relay-fault drop-outcomes -log \
      -case 'x 14 46 r6,r7 favour-accomplices,delay=replies:duty=303ms/1s,delay=all:for=176ms,bad-cosignatures:to=r7 10 --instances 10800 --rate 270 --hosts 1000'

A relay has at most 32 unacknowledged requests at a near replica, and a call got its copies only after its required attempt. A primary that acknowledged after 176 ms so let 180 requests a second pass,
of 200. The others waited at the relay for up to 290 ms, with no attempt anywhere. The primary was never silent, and it acknowledged before each result, so it was penalized only after 1.4 to 2.1 s.
The short run weights that episode as a lasting one. The ranking was right, and no copy was declined.

**The copies no longer wait for the required attempt.** They are optional as before, so a loaded replica declines one and gets no more. Two conditions keep a backlog as it was:

- The primary still gets its required attempt. Otherwise a liar that accepts copies would take over the calls that wait for a correct primary.
- With over 512 calls, none that is queued gets a copy. Such a backlog is spread over the replicas anyway.

The same rule applies to a host and its two relays.

## A relay counted a stall as load

    /tmp/worstcase -short -round-trip 70ms -rate 1550 -change-rate 1000 -relays 3 -log \
      -case 'x 14 46 r1,r2 favour-accomplices,reserve-slots,discard-requests,drop=proposals+votes+shares 10 --instances 10800 --rate 270 --hosts 1000'

Each of nine relays gets 570 requests a second, so a stall of 440 ms leaves more than 256 pending. It then declined second copies, which a host offers again after 1 to 1.5 s. If that host's first relay
was the faulty one, nobody had the request for that time. With 18 relays each has half as many, which explains why the full size did not show it.

**A relay now discounts what a stall explains, as replicas [already did](latency-at-peak-churn.md).** Both use `stall.Allowance`. A relay's is at most 768 requests, so with a backlog it declines as before.

## Results

In the simulator, one seed, in ms. Neither case was repeated with real processes.

| Case | Before: p99; slowest | After: p99; slowest |
|---|---|---|
| Both replicas of a site answer late | 471; 491 | 237; 311 |
| Two stalling leaders, and one of nine relays silent | 278; 1,592 | 267; 638 |

`go run ./internal/testing/sim/burst -hosts 3600 -requests 36000 -relays 1 -cores 1 -fault pause`, seeds 1 to 4:

| Code | Seconds to 80% | Seconds to the end | Thousands of calls at the replicas |
|---|---|---|---|
| Before | 3.59, 4.12, 3.69, 3.35 | 4.38, 4.96, 4.37, 4.46 | 40.0, 47.6, 42.3, 41.7 |
| Failed: copies of the queued calls of any backlog | 3.42, 3.40, 3.72, 3.65 | 4.86, 4.65, 5.20, 5.11 | 43.3, 49.2, 42.7, 44.1 |
| After | 3.44, 3.16, 3.69, 3.69 | 4.38, 4.66, 5.43, 4.67 | 41.2, 44.2, 42.3, 43.6 |

The work is unchanged. The mean time to the end is 5% longer and that to 80% is 5% shorter, which four seeds cannot tell from chance.

## Tests

`TestSlowAcknowledgementsOfThePrimaryDelayNoRequest`, `TestSiteWhoseReplicasAcknowledgeLateDelaysNoRequest` and `TestStallOfTheReplicasIsNoLoad` fail without these changes.
An earlier test required that no queued call has a copy. It is now two, for loaded replicas and for a backlog.

## Options that lost

Both on paper.

| Option | Why |
|---|---|
| A window is stuck once its oldest attempt is overdue | The timeout follows the fastest replica, which is 280 ms when both near ones lie. |
| A host makes its copy required when the first relay has not acknowledged | A lying relay acknowledges, and saturated relays look silent, so it would double an overload. |

## Open

A relay with over 256 requests and no stall still declines copies. A faulty first relay then delays its hosts by a second or more.
