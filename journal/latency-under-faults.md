# The tail at 270 requests a second, with two liars

## Problem

On real machines p99 was 257 ms under slow leaders, 537 ms with two replicas that discard requests and
558 ms under a flood, against a target of 200 ms. A storm with two discarding replicas took 33 s, and 18 s
with two dead ones. The machines were gone, and this kernel has no netem.

## Emulating the sites

| Option | Verdict |
|---|---|
| The proxies of `septet-fleet chaos` | Not built. They find a connection's source by scanning `/proc`, which is too slow for thousands of dials, and they double the system calls. |
| A `net.Conn` that delays both directions at the dialling end | Chosen, 913d7b4. The product only exports its dial function. |

`septet-fleet sites` reproduced the misses at once. In runs of 20 s, p99 was 93 ms healthy, 382 ms under slow
leaders, 1,044 ms with discarding liars and 612 ms under the flood. A storm of 48,000 took 7.2 s healthy and 18.5 s with liars.

All figures below are from 12 cores of a shared machine, with 100 resolvers and 20,000 lookups a second (30
resolvers in storms). With 1,000 resolvers those cores saturated, and the healthy p99 was 317 ms. The same build had a
p50 of 54 to 84 ms depending on the machine's other work, so only alternating runs compare. One percent of a
100 s run is 270 requests, so short runs are scored by the number of requests above 200 ms.

## Each change

Three runs of each side, alternating.

| Change | Load | Figure | Before | After |
|---|---|---|---|---|
| Proposals 8 ms apart instead of 3 (ead43a6) | healthy, 10 s | p50; p99, ms | 54, 61, 54; 76, 78, 70 | 58, 60, 56; 74, 77, 70 |
| A muted leader gets a complaint (9edf307) | two leaders in turn send bad votes and discard, 5 s | above 200 ms; p99.9 | 313, 385, 351; 1.8, 2.4, 1.9 s | 218, 212, 184; 0.76, 0.78, 0.74 s |
| A streak of unproposed requests is a slow leader (in 2842f6c, switched off for "before") | two slow leaders, 5 s | above 200 ms | 256, 273, 261 | 122, 128, 115 |
| Early hedges (9edf307 against 68a682a, whose other changes concern leaders and storms) | 4,050 hosts of one request; both replicas of a site discard | p99, ms | 684, 692, 692 | 191, 188, 183 |
| Checks follow the backlog down (8132904) | 48,000 at once, two discard | seconds; p99 | 13.0, 12.7, 12.1; 11.7, 10.9, 11.0 | 9.0, 9.5, 8.4; 7.8, 8.4, 7.3 |
| A trial, then the host moves all requests (00dfba4) | the same | seconds; p99 | 9.0, 9.5, 8.4; 7.8, 8.4, 7.3 | 9.0, 8.1, 8.5; 5.7, 5.6, 6.1 |

The same storm with two dead replicas took 5.5 s in one run. The last 0.1% of the liars' storm still takes 2 s longer.

What the healthy cluster pays, from 088c209 to 68a682a. Other work on lookups and clients lies between those commits too.

| Load | Before | After |
|---|---|---|
| 270/s, p99 in ms | 76, 78, 70 | 72, 95, 69 |
| 48,000 at once from 300 hosts, seconds; hedges | 6.2, 5.6, 6.3; 313, 470, 614 | 5.4, 5.1, 5.8; 0, 62, 262 |
| 24,000 at once from 6,000 hosts, two runs: seconds; dials | 6.9, 6.7; 14,505, 14,304 | 6.3, 6.3; 16,273, 16,513 |

**Spacing** gains no latency on an idle machine. Most slots held one request, and a slot's signatures, writes and
messages cost more than a request does. One pair of whole runs took 107 and 90 s of processor time. I kept it for that.

## Early hedges

The old client waited for an estimate to pass, dialled two replicas, asked for their estimates, and then hedged. A
liar's accomplice claimed to be idle and attracted that hedge, so the wait started again.

| Option | Verdict |
|---|---|
| Hedge on a short timer | Not built again; see [client-hedging.md](client-hedging.md). |
| The entry replica says that the request is proposed | Not built. Our liars would not have said so, but a real one would. |
| It proves that with f+1 prepare votes | Not built, for lack of time. It would allow a hedge after about 35 ms and no dial in a healthy cluster, and is the next thing to try. |
| A conditional call to f other replicas, which decide | Chosen. |

A replica refuses a `Hedge` unless it has fewer than 128 requests in progress. If it has seen the request
proposed, it waits for its usual latency, and the client's `Cancel` arrives first. Otherwise it serves it, and the leader drops
the second copy, which would spoil the indexes that early signing predicts.

The price is two handshakes for each request that takes over 75 ms: 242 dials in a healthy run of 27,000
requests, and 17,466 under the flood. My first version hedged every request at 50 ms. That made 250 dials a second
in a healthy cluster and saturated the 12 cores, with a p99 of 212 to 310 ms.

So a liar that gives true estimates (`discard-requests`, added for this) gets the full 75 ms. If both replicas of a site do
that, its hosts need another 40 ms to connect across sites and 20 ms to get there and back. **That case misses the target
for hosts of one request**, at 222 ms, and only just meets it for 1,000 hosts, at 198 ms (one run each).

## Wrong guesses and bugs

- The hedge had its own timer at first, and the ordinary check sent the request to the accomplice just before it fired.
  p99 stayed at 596 ms. It is now the first check.
- After a view change all three attempts end together, and the loser was ranked last for 30 s although it was honest.
  It now has 100 ms to answer too.
- I gated the slow-leader streak on "not busy". A stall of 200 ms makes the estimate look busy, so the rule never fired.
  It now counts requests in progress.
- A hedge that arrives late is proposed soon after, so it counted as a timely turnaround and kept the slow leader for
  520 ms instead of 240. Hedges are no longer samples.
- One run stalled for 1.2 s in a view change. Reading found that a delayed proposal which supplies the new leader's last
  missing payload did not start the view. A test shows that bug; I did not confirm that it caused that stall.
- I expected the flood's tail to be processor time. Most of it was discarded requests: the flooders are muted, so the
  requests of their own clients never reach the leader.
- Keeping a flooder muted by decoding one message in 13 gained nothing (p99 214, 209, 164 ms without; 202, 200, 179 ms
  with). It was not committed.
- Signer selection needed no change. A member that sends a bad share was already the last choice for ten minutes.

## Storms

Checks only ever backed off. Requests at a liar were checked at 4.5 s, when the backlog was nearly gone, and next at 9 s.
The interval is now half the smallest estimate, also when that is shorter. Then each request still had to find out alone,
and those that moved made the cluster look busy to the rest.

A correct replica takes turns among hosts, so a host with n requests in a backlog of W seconds expects an answer every W/n.
After eight such intervals and at least 2 s without one, it hedges one request, and if that wins it withdraws and moves
the others. In single runs, moving without the trial gave a p99 of 7.6 s, and with it 6.5 s. A liar that answers one request
every 2 s evades this, and hosts with fewer than 16 requests do not use it. Both are left with the shorter checks.

Each expiry of a backlog report also woke every call of the connection twice. Since 68a682a the connection renews
the report and the calls sleep. One pair of storms of 48,000 showed no difference; it is meant for a starved client process.
