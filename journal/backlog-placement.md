# The backlog waits at the entry replicas

## Problem

In a storm 160,000 requests have to wait somewhere. Classic PBFT sends them all to the leader.

## Options

1. **At the leader.** The entry replica forwards everything at once. It is less code, and the leader
   could order the whole fleet by expiry. Built in daa4221, which is in main's history through a
   merge that takes none of it (60ab57a).
2. **At the entry replicas**, each with a bounded window at the leader.

One run each of 160,000 requests, on seven 4-core machines in three sites, with 1,000 resolvers:

| | Leader | Entry replicas |
|---|---|---|
| Seconds | 25.9 | 20.1 |
| Median latency | 16.4 s | 9.9 s |
| Longest stall | 2.9 s | 1.8 s |
| View changes, with no fault | 4 | 0 |
| Lookups refused | 4,589 | 0 |
| Peak memory of one replica | 1.69 GB | 1.29 GB |

Option 1 kept option 2's timers, which is part of why it lost: a request that waits seconds at an
honest leader looks censored, and each view change forwards the whole backlog again. Longer timers
would stop the view changes, but would then let a real censor delay a replica's renewal for as long
as a storm lasts. That is the dilemma that the window removes. Consensus also ran far ahead of
signing, so the median certificate came later although ordering was no slower.

## Choice

Option 2. The price is that order is global only within a window: each replica serves its own
earliest expiries first, and the leader serves replicas in turn.
