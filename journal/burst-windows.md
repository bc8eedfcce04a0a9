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
| 2,048 unexecuted requests for each replica, at 400 ms each | simulated: `unexecuted_limit` 100% at 1.3 of 4 cores | The share grows by the replica's rate times eight round trips, up to 4,096. |
| A new account had 4 requests in flight, and a host sends 10 | `account_limit` 97% in the first issuance | It starts at 1/32 of its relay's limit, up to the 16 that an idle relay gave it anyway. |
| With two members down, each bundle waited for their acknowledgements until its timeout | simulated: 265 ms before the proposal, and 235 without that wait | A member that misses a timeout is not awaited until it acknowledges again. That replaces the rule for a view change. |
| The window allowed 920 ms, and a request took 650 to 1,000. Near that bound it hardly grows | `unanswered_limit` 44%, and 56% once the first limit had gone | An early answer counts up to twice. The window holds twice what is in transit: 1,340 ms. |
| 2,048 targets in signing sessions, for 500 ms each | `signing.window_limit` 60% at the leader | 4,096. The pools keep their 2,048, which the signers' quota allows at once. |
| A relay filled its replicas one after the other, with 32 unacknowledged requests for each 10 ms of distance | a request spent 1.8 to 2.6 s after its turn at the relay, and 1.25 s at a replica | Only as many calls wait for a replica's window as that replica can take. |

Listings and the checks of keys waited in that last queue too. In a cold restart 40% of the hosts timed out in a listing, and the relays fetched five for each host in place of two.

## Gains

| Changes | Where | Before | After |
|---|---|---|---|
| The account's limit and the unexecuted window (four round trips) | simulator, 80,000 requests | 5.63 s | 5.35 s |
| Also the bundles, and larger signing sessions | the same | | 5.04 s |
| The first three limits, and early answers | simulator, 180,000 requests, killed members | 26,900 a second | 39,400, with its serial stage 99% busy |
| The same | 43 machines, one run each | 76.0 s | 74.5 s |
| Also twice what is in transit | one 32-core machine, 300,000 from 30,000 hosts, alternating | 20.5, 17.5, 16.9 s | 15.2, 14.8, 13.9 s |
| The same | 43 machines; the leader was not among the paused, and the machines' idle loop had changed | | 54.6 s |

The one-machine command is `septet-fleet large --hosts 30000 --instances 300000 --resolvers 100 --relays 18 faulty-burst`, with 4487f70d and c8ebd82f. Its first issuance, under a window of 36,000, went from 27.4, 24.6 and 21.8 s to 22.4, 21.7 and 20.6.

## What failed

- **I expected the simulator's gain of 46% on real machines, and got 2%.** There a request took 1.0 s, so the window's bound on time bound as soon as the bound on the count was gone. A batch moves through ten steps, each of which waits for the slowest of five
  machines, and that machine is idle between its batches. A window of exactly what is in transit therefore reaches two thirds of its capacity, as a TCP flow does without a buffer.
- **I first doubled every bound of the leader's pool,** which let a faulty leader waste 36% more before its replacement. The urgent lane now has 2,048 units and the other 6,144, so the allowance is unchanged.
- **I suspected signing sessions with the paused members** for the slow first 14 s. Their connections close after 2 s, a coordinator repeated 2 to 10% of its sessions, and the simulator reaches its rate in the second second.
- **The leader's link was not a limit:** 12 to 20 MB/s. It would be with liars that read whole proposals and acknowledge no bundle: 32 MB/s at 23,000 a second in the simulator.

## Costs

- In a saturated cluster a request that is already forwarded waits up to 1.3 s with sites 70 ms apart, and 0.74 s at 20 ms, in place of 0.92 and 0.62. Nothing overtakes it before execution, so a control operation waits about 0.3 s longer at 70 ms.
- The leader keeps twice as many verified requests, about 10 MB more, and a signer queues twice as many targets of each coordinator.
