# When a client sends a request to a second replica

[calling-policy.md](calling-policy.md) has replaced this design.

## Problem

Two of seven replicas may be dead, silent or lying about their queue, and p99 should stay under
200 ms at 270 requests a second. That calls for an early hedge. But the entry replica coordinates
the threshold signature, so each hedge costs the cluster another one, and in a storm every request
is late by seconds. A timer cannot tell the two cases apart. Remembering bad replicas helps a dense
host, but a host with four instances makes a request every 45 minutes and learns nothing in time.

## Options

1. **Trust the estimate.** Hedge on silence or when the announced wait has passed.
2. **Cap the estimate** at 100 ms, then as 1.
3. **Ask first.** When the timer fires, ask f other replicas for their estimates. Hedge to one that
   is idle (250 ms or less), or whose estimate is under a quarter of what the first still needs or
   is overdue. With the first replica that is f+1 opinions, so one is honest.

Options 1 and 2 are in commit 7a7fe10 (they differ in one constant); b9fbc46 removes them.

## Measurements

One shared 32-core machine with a load average of 30 to 70 from other work, so times are noisy and
counts are the better evidence. The three builds alternated, three times each.

`septet-fleet storm --instances 10000 --hosts 200` against `septet dev`:

| Option | Hedges | Seconds |
|---|---|---|
| 1 trust | 9,966; 10,063; 13,791 | 7.5; 6.8; 7.7 |
| 2 cap | 29,864; 39,369; 37,292 | 9.5; 10.9; 10.2 |
| 3 ask | 132; 70; 162 | 3.5; 4.5; 5.9 |

810 new clients with one request each at 270/s, against the mock cluster, where a commit takes
about 5 ms. Two replicas are faulty. The figures are p99 in ms. The first round ran beside the
storms above and measures the machine: without any fault its p99 was 1.1 to 6 s.

| Option | Silent on Submit | Claim 10 s and never commit |
|---|---|---|
| 1 trust | 1,669; 116; 123 | 25,093; 25,048; 25,053 |
| 2 cap | 977; 113; 120 | 1,208; 207; 207 |
| 3 ask | 1,963; 193; 68 | 7,919; 107; 117 |

Option 3 on real replicas at 270/s with 1,000 hosts, one run each: p99 63 ms and no hedge when
healthy; 181 ms with two backups paused in mid-run; a longest stall of 510 ms with the leader paused.

## Wrong guesses

- I expected option 1 to be harmless in a storm. It doubled the work.
- Calls share probes and reuse their replies. At first a reused reply also counted as evidence that
  another replica answered while the first was silent, although it predated the request. A test saw
  20 duplicates among 50 requests. Silence now needs a probe that was sent later.
- Probing only f replicas means that a call may never touch the three that are paused, so its error
  could not say that the quorum was lost. A request now probes all replicas 2 s before its deadline.

## Choice

Option 3. It costs up to two more connections per client while requests are late, and about 0.7
probes per request in a storm. It does not remove duplicates: storms of 160,000 requests on the
overloaded machine had 6% to 9% hedges. Connections for 40,000 sparse hosts were not measured.

## A request that a liar discards

On real machines at 270 requests a second, with two replicas that accept requests and discard them, p99 was
6.3 s and the slowest request took 12 s. The honest replicas had answered 99% of their requests within
about a second, and most within 150 ms, so the wait was the client's.

With two liars every quorum needs all five honest replicas, the slowest included. Their latency of
130 to 200 ms, with its margin, gave estimates above 250 ms, so the client took an unloaded cluster for a busy one.
In a busy cluster it hedged after four times the longest estimate that it had ever seen, and the view change at
the start had produced estimates of up to 3 s. Loopback never showed this, because its latency is 10 ms.

Commit a6e6786 makes "busy" start at 500 ms, the threshold that backlog reports already had. It also measures
each estimate from the time at which it was given and keeps the earliest result, so a past stall counts for nothing.
Runs of 24 s, in turn, in ms. Both liars start as the next leaders.

| Liars | Version | p99 | p99.9 |
|---|---|---|---|
| false estimates, bad shares, bad votes | a815bd7 | 6,275; 2,005 | 10,805; 6,073 |
| | a6e6786 | 919; 927 | 1,468; 2,038 |
| equivocate, flood | a815bd7 | 1,812; 545 | 2,299; 1,862 |
| | a6e6786 | 449 | 512 |

The first figure of each pair for a815bd7 had an honest replica on a contended host. The newer version also has
faster signatures, which matter little at this rate.

A host's first request to such a liar still takes about 450 ms: up to 250 ms while the liar may yet prove that a
storm has begun, a handshake and a probe, and the request itself. Sending every request to f+1 replicas would
remove that, and triple the connections and the signatures. It was not built. A conditional form of it
later was: see [latency-under-faults.md](latency-under-faults.md).
