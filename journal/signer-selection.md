# Choosing signers, and when to hedge

## Problem

A signature needs all five chosen signers. One that withholds or delays its share stalls the session,
and only an invalid share proves anything. Two faulty members must not cost every request a timeout,
yet a cluster that is slow because it is overloaded must not be given more work.

## Design

The coordinator signs, and adds the four members with the lowest expected delay: recent latency, the
age of the oldest unanswered session, outstanding targets, and penalties for refusals. Estimates halve
every 2 s, which rotates equal members and retries a slow one later the slower it was. A member that
provably lied is the last choice for ten minutes. The coordinator waits briefly for a preferred
member's commitments, because the members with commitments to spare are the ones it has avoided.

An overdue session gets a competitor without the members that owe it a response, as in ROAST. The
timeout is twice the latency of the slowest member of the fastest set, plus 15 ms, so two faulty
members cannot raise it. Hedges spend a credit that eight signatures earn for each hedged one.

## What failed

All times are virtual, with three sites 20 ms apart.

| Version | Symptom | Change and result |
|---|---|---|
| Latency was a moving average | A near member that delayed one response in ten by 30 ms stayed in every set: p90 30 ms | The estimate jumps to a larger sample: p90 20 ms |
| Refusals and expiries counted as latency | With 10% loss and restarts, the worst request took 6–14 s | Separate penalties, and silence counted as latency instead: still 7–14 s |
| Any silence raised the timeout | The same: three lost messages look like overload | Only silence with a backlog of 32 targets counts: 0.5–1.6 s |
| I trusted the credit to bound hedges | Sudden overload: 6,720 shares where 3,584 suffice, because the credit starts full | The timeout follows backlogs and the coordinator's own queue: 5,712 |
| I guessed that all coordinators broke ties alike | Rotating ties by member gave 5,968: no gain | A trace showed most hedges firing at the timeout's 1 s cap. Without the cap: 3,808 |

## Result

2,400 signatures at 40 a second from one coordinator, with two distant members faulty either always
or for 5% of their messages. A healthy signature takes 20 ms. The table gives the worse of the two.

| Fault | p99 | Maximum | Extra sessions |
|---|---|---|---|
| Dead, withholds shares, or 700 ms late | 20 ms | 75 ms | 12 |
| 30 ms late | 50 ms | 50 ms | 0 |
| Refuses | 20 ms | 40 ms | 13 |
| Invalid or missing share | 20 ms | 40 ms | 2 |
| Invalid or withheld commitments | 20 ms | 25 ms | 0 |

A burst of 20,000 signatures took 374 ms when healthy. With two members withholding it took 552 ms and
18% more shares, and with two sending invalid shares 565 ms and 20% more. These faults are random or
constant; I did not test members that time their faults against the estimator.

## A signer that reconnects

One did time its faults. It answered late and then reconnected, which cleared its latency, so it was in
every session. At two requests a second each hedge cost 16 credits and earned 2. Clearing the estimates once a
minute looked sufficient, but at one request per two minutes the estimate decays anyway. Time now earns credit too.

| 100 simulated requests, from a nearly spent credit | Two a second | One per two minutes |
|---|---|---|
| Before | p99 3.4 s | p99 3.4 s |
| Estimates cleared once a minute | 75 ms, 6 hedges | 3.4 s |
| One credit per 10 ms | 75 ms, 100 hedges | 75 ms |
| Both | 75 ms, 6 hedges | 75 ms |
