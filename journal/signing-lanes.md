# Late signers, and hosts with few requests

## Problems

1. Two signers that answer 30 to 100 ms late set the p99 at a light load. A latency estimate halves in 2 s, so each got
   another trial every few seconds. An early session also counted as slow while it waited for its targets, which favoured unused members.
2. Signers serve in order of arrival, so ten hosts with 60,000 requests raised the p99 of the others to 522 ms.

## Late signers

Virtual time, sites 20 ms apart, 1,600 early sessions at 40 a second. A healthy signature takes 10 ms. One near and one far signer
delay nearly all responses. With noise, one other response in 500 is also up to 100 ms late. Each cell is p50 / p99 in ms.

| Policy | 40 ms late | 40 ms late, noise | 100 ms late | 100 ms late, noise |
|---|---|---|---|---|
| Before | 10 / 50 | 10 / 50 | 10 / 76 | 10 / 101 |
| Latency half-life of 30 s | 10 / 10 | **40** / 50 | not recorded | not recorded |
| **Sum of the timeouts that each member caused**, half-life 1 min | 10 / 10 | 10 / 42 | 10 / 10 | 10 / 42 |

Both new rows hedge an early session after one round trip, with at most half of the hedge credit. Without noise that cut the slowest
request from 134 to 44 ms. It has a price that virtual time hid: on separate machines with heavy steal time, a healthy coordinator at 270 requests
a second repeated 5 to 18% of its sessions, against 0.2% or less in an earlier run. A longer timeout was not compared there.

The long half-life was my first choice, and fails with noise: one slow response of a correct member ranks it behind a liar, and nothing
samples it again. With a sum, a liar is chosen only until it has cost as much as a correct member. It still gets that much,
so with noise signing adds three one-way delays at p99, where the aim was two. Starting all five signer sets that omit
the overdue member would bound every request to that; it was not built, since it does not lower the p99.

The hosts' calling policy does not serve signers. It seeks one result from any replica, whereas a session needs all of five, with
new nonces for each attempt, and its budget is a fixed rate. The issuer had 17 constants for selection and hedging, and now has 18.

## Faults in a burst

Five correct coordinators sign 10,000 targets each, with one worker per member and no reserve, at a9959bc. Jobs take the time of their curve operations.

| Two members | Virtual seconds |
|---|---|
| Correct | 1.99 |
| Dead; paused; withhold commitments | 2.64; 2.64; 2.63 |
| Shares 100 ms late; 700 ms late | 2.39; 2.81 |
| A tenth of the shares withheld; 700 ms late | 2.57; 2.57 |
| Withhold shares, from the start; one after the other | 2.85; 2.71 |
| Refuse; invalid shares | 2.80; 2.90 |

Two dead members cost 1.33 times, and the worst liars 0.26 s more, for signing about one window again. The bulk policy was left as it was.
On separate machines with heavy steal time, one burst with two killed and one with two discarding were both unfinished after 30 s, so the
comparison is not confirmed there.

A faulty coordinator could order nonces without limit; beyond those that it uses, it now gets 2,500 a second.

## Hosts with few requests

A fair queue at the coordinator is not enough, since up to seven windows of 1,024 targets wait at the signers, and a smaller window
would limit a storm. So accounts with at most eight unanswered requests use a third lane, with its own nonces and goroutines and a
quota of 1,250 targets a second per coordinator (6ffc406). Behind backlogs its p90 is one round trip.

That alone did not help the hosts: on separate machines their p99 was still 516 ms (one run). I had taken signing for the only queue,
but the bursts also fill the window of requests that await execution. With a limit there too, and other changes, one run gave 149 ms.

## The rules as built

| Lane | For | Quota of one coordinator at a signer |
|---|---|---|
| Urgent | control operations | 500 signatures a second |
| Interactive | accounts with at most 8 unanswered requests; overflows into the bulk lane, and closes while its demand exceeds the quota | 2,000 signatures a second, of which a coordinator uses 500 [beside a backlog](signing-in-a-burst.md) |
| Bulk | backlogs | 5,000 nonces a second beyond those that it uses |

**Nonces** are computed on demand, so a storm of any size costs the same for each certificate. A coordinator holds up to 4,096 commitments of each signer,
and refills them while its sessions run. A nonce takes about 5 µs with [vector code](../docs/performance.md#vector-code), and 11 µs without.

**Slow signers.** A session that is overdue gets a competitor without the members that owe a response. At a light load a coordinator
prefers the nearest members, unless they have [caused more delay than the others](stalled-signers.md) in the last minutes. A member with an invalid share is the last choice for ten minutes.
