# Resolvers on the calling policy

## Problem

The resolver had its own hedging, back-off, congestion window, shedding and relay order: 864 lines and 29 constants, with a
budget apart from that of requests. At 40,000 hosts, slow replies still became hundreds of thousands of dials.

## Decision

A sync is an urgent call of the [calling policy](calling-policy.md), and the relays have a policy of the same kind. Replies have one
load field. About 640 lines and 12 constants remain. Every replica keeps 15 s of all trie versions, so a resolver that moves or is late gets only
its changes. A cut link needed no rule, since the policy's first f+1 replicas are in different sites.

## What the machines said

40,000 hosts on separate machines, 4-core replicas with up to 13% steal time, one run each. The other code changed between runs too.

| Healthy, 270 requests a second; each row adds to the last | Lookups refused, digests / proofs | Dials |
|---|---|---|
| The policy as it was (3ddb5c8), with a reply pacer | 78% / not run | 758,000 |
| Slow rounds count as load, and saturated replicas get no required dial (ff54ee5) | 53% / 52% | 407,000 / 426,000 |
| Without the [pacer](client-priority.md) | 30% / 9% | 389,000 / 321,000 |
| A paced resolver hedges after half of its time, and a stale one requires no hedge (2d127e6) | none / 13% | 16,000 / 302,000 |
| Paced syncs are spread, and slow rounds evict nothing (12b3500, d1fa75c) | not run / 3 lookups | 13,000 |

| Case | First release | d1fa75c, proofs |
|---|---|---|
| 270 a second, two replicas paused | 24% refused in 21 s, 181,000 dials | 39% in 27 s, 363,000 dials |
| 160,000 at once | 106,000 done in 45 s, 60% refused, 1,117,000 dials | done in 39 s, 72% refused, 393,000 dials |

## Wrong guesses

- **A hedge after 600 ms is harmless if it may be declined.** Under load an ordinary reply takes that long. Handshakes took a fifth of each processor, and made replies slower still.
- **One kind of declined dial is enough.** I removed the difference between a quota and saturation, and had to restore it: without it every resolver forces two handshakes before its deadline.
- **Eviction sheds load.** It sheds bytes. The misses tripled the syncs of replicas that lacked processor time, and started the collapse.
- **A longer interval lowers the peak.** After a change from 0.8 to 2 s, the syncs stayed within 0.8 s of every 2: 5,600 in one second and 1,100 in the next.
- **A refusal after 1 s only informs.** It ranks the replica last, so a slow round moved all of its resolvers.

## Not solved

With two replicas paused, about 8 s later a replica lost half of its sessions within 3 s while it still answered in about a second.
Hosts reported closed connections. I did not find the cause. Misses have no share per host beyond the session's rate limit.
