# A burst across regions waits for its windows

## Problem

1,000,000 renewals at once, with sites 70 ms apart and two replicas paused, levelled at 21,000 a second with a third of the leader's cores idle. The same replicas do 36,000 a second on loopback.
Nothing said what the replicas waited for.

## Measuring it

Each replica now sums, for its committed requests, the time before each step (`request_stage_seconds_total`). It also times each serial stage, and each limit while that holds requests back (`state_seconds_total`).
That costs five readings of the clock for a request. In the first full-size run with them (33e38f98, 76 s), no serial stage of any replica was busy for over 61% of the time, and the entry windows were full for 99%.
A request spent 380 ms before its proposal, 180 in consensus, 70 in execution and 370 on its signature.

    GOEXPERIMENT=simd go run ./internal/testing/sim/burst

simulates such a burst in five minutes and 7 GB. It found the first three limits below. Its replicas are three times as fast as the test machines', so it missed the others.

## The limits, in the order in which they bound

| Limit | Evidence | Change |
|---|---|---|
| 2,048 unexecuted requests for each replica, at 400 ms each | simulated: `unexecuted_limit` 100% at 1.3 of 4 cores | The share grows by the replica's rate times twelve round trips, up to 4,096. |
| A new account had 4 requests in flight, and a host sends 10 | `account_limit` 97% in the first issuance | It starts at 1/32 of its relay's limit, up to the 16 that an idle relay gave it anyway. |
| With two members down, each bundle waited for their acknowledgements until its timeout | simulated: 265 ms before the proposal, and 235 without that wait | A member that misses a timeout is not awaited until it acknowledges again. That replaces the rule for a view change. |
| The window allowed 500 ms and six round trips, and a request took 650 to 1,000. Near that bound it hardly grows | `unanswered_limit` 44%, and 56% once the first limit had gone | An early answer counts up to twice. The window holds three times what is in transit: 1,760 ms. |
| 2,048 targets in signing sessions, for 500 ms each | `signing.window_limit` 60% at the leader | 4,096. The pools keep their 2,048, which the signers' quota allows at once. |
| A relay filled its replicas one after the other, with 32 unacknowledged requests for each 10 ms of distance | a request spent 1.8 to 2.6 s after its turn at the relay, and 1.25 s at a replica | Only as many calls wait for a replica's window as that replica can take. |
| The slowest member of the quorum was saturated, and still the entry of 18% of the requests | its serial stages were 85 to 97% busy, and the fastest machine was 44% idle | A replica subtracts from its unexecuted window the entries by which a correct peer's cosignature leads it. |

Listings and the checks of keys waited in the relay's queue too. In a cold restart 40% of the hosts timed out in a listing, and the relays fetched five for each host in place of two.

## Gains

| Changes | Where | Before | After |
|---|---|---|---|
| The account's limit and the unexecuted window (four round trips) | simulator, 80,000 requests | 5.63 s | 5.35 s |
| Also the bundles, and larger signing sessions | the same | | 5.04 s |
| The first three limits, and early answers | simulator, 180,000 requests, killed members | 26,900 a second | 39,400, with its serial stage 99% busy |
| The same | 43 machines, one run each | 76.0 s | 74.5 s |
| Also twice what is in transit | one 32-core machine, 300,000 from 30,000 hosts, alternating | 20.5, 17.5, 16.9 s | 15.2, 14.8, 13.9 s |
| The same | 43 machines; the leader was not among the paused, and the machines' idle loop had changed | | 54.6 s |
| Also the signing sessions and the relay's queue | 43 machines, against aad33e89 on 43 others; burst, and cold restart | 60.9 s; 61.3 s | 52.5 s; 63.8 s |
| A lagging replica forwards less | simulator, r3 half as slow again | 9,700 a second | 10,200 |
| The same | the same 43 machines; the sites' last hosts | 50.1, 52.2, 52.5 s | 45.2, 45.2, 54.0 s |
| All, with the shortest round trip (53fc06a8) and other work's cheaper certificates | 43 quieter machines; burst, and cold restart | | 46.5 s; 54.7 s |

The full-size figures are single runs on machines of which the hypervisor withheld 1 to 53%, so they show which limit binds and do not measure a small gain.

The one-machine command is `septet-fleet large --hosts 30000 --instances 300000 --resolvers 100 --relays 18 faulty-burst`, with 4487f70d and c8ebd82f. Its first issuance, under a window of 36,000, went from 27.4, 24.6 and 21.8 s to 22.4, 21.7 and 20.6.

## What failed

- **I expected the simulator's gain of 46% on real machines, and got 2%.** There a request took 1.0 s, so the window's bound on time bound as soon as the bound on the count was gone. A batch moves through ten steps, each of which waits for the slowest of five
  machines, and that machine is idle between its batches. A window of exactly what is in transit therefore reaches two thirds of its capacity, as a TCP flow does without a buffer.
- **My first larger windows broke an overload.** They allowed twelve of the measured round trips, which an overload lengthens to their cap of 150 ms. That was 2.3 s in the window, and it reached main for 50 minutes.
  The windows now use the shortest recent round trip, and three times what is in transit. On the 43 machines the smoothed round trip had been about 130 ms in a burst, so the allowance there falls from about 2.0 s to 1.8. The full-size figures above precede this change. [overload.md](overload.md#the-shortest-round-trip) has the numbers.
- **I first doubled every bound of the leader's pool,** which let a faulty leader waste 36% more before its replacement. The urgent lane now has 2,048 units and the other 6,144, so the allowance is unchanged.
- **I suspected signing sessions with the paused members** for the first 14 s at half the rate. But a coordinator repeated only 2 to 10% of its sessions, and the simulator has no such start. With the relay's queue changed it lasts about 6 s; I did not find its cause.
- **The leader's link was not a limit:** 12 to 20 MB/s. It would be with liars that read whole proposals and acknowledge no bundle: 32 MB/s at 23,000 a second in the simulator.

## Costs

- In a saturated cluster a request that is already forwarded waits up to 1.8 s with sites 70 ms apart, and 0.86 s at 20 ms. Before, that was 0.5 s and six measured round trips: at least 0.92 and 0.62 s, and at most 1.4. Nothing overtakes it before execution, so a control operation waits up to 0.6 s longer at 70 ms; that is derived, not measured.
- The leader keeps twice as many verified requests, about 10 MB more, and a signer queues twice as many targets of each coordinator.

## What stands in the way

**The slowest machine's processor.** With two members down every quorum needs it. In the run of 52.5 s (daf19a3e) r3 took 149 s of processor time, so its four threads needed at least 37 s. The hypervisor withheld 15% of its machine, and the tunnel took 9%; 17% was idle.
From the fourth second to the 25th its stages `run` and `seal` were 60 to 97% busy, and a request waited 210 to 610 ms for execution there, against about 60 ms at the others. The result is 1.4 times that limit.

**A cold restart** took 63.8 s, with 182 s of processor time at the busiest replica: at least 46 s. The first certificate came after 9.7 s, and the full rate after 26 s. Until then the hosts' machines are saturated by 324,000 handshakes and 1.5 million datagram sockets.
Beside the certificates, a replica spends 10 s on its snapshot and log, 9 s on the keys of heartbeats, 5 s on adoptions that change no endpoint, and 3 s on listings.

## Open

- **A slow relay is the tail.** Two sites finished after 45.2 s, and the third, where one relay's machine had 53% of its time withheld, after 54.0 s. By reading the code, its hosts ask their other relay only every 10 to 15 s, and an idle relay takes 256 copies at a time.
  A decline [now says](signed-groups.md#the-hosts-of-a-slow-relay) when to ask again.
- Two liars in other sites that answer a status before it arrives can shorten the minimum round trip of a site with three members, and with it their windows. That costs throughput only, and is not tested.
- An adoption queues its endpoints even if each has one registration and keeps its status. Skipping those needs a new state version.
- A relay fetches a listing that its host has cancelled, or has also asked another relay for.
- A relay may have at least 512 requests at each replica, so a lagging replica holds a fifth of them for seconds.
