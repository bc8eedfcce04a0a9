# Keeping the load generator out of its own measurements

## Problem

`septet-fleet storm` runs 1,000 hosts in one process, each with the real client. Its first run of
160,000 requests with 200,000 lookups a second took 113 s, 537 s of CPU and 13 GB, and its lookups
ran up to 95 s late. All figures here are single runs against `septet dev` on a shared 32-core
machine whose load average moved between 30 and 250, while the replicas were also changing. CPU
time and profiles are more reliable than seconds.

## Steps

| Change | Seconds | CPU s | Memory | Lookup p50 |
|---|---|---|---|---|
| First version, one replica dead | 113 | 537 | 13 GB | 83 s |
| 64 resolvers instead of 1,000; no mutex for waiting lookups; launch in batches | 39 | 352 | 3.9 GB | 16 s |
| No lock shared by all requests | 45 | 110 | 1.3 GB | 21 s |
| 40 lookup goroutines instead of 1 | 33 | 111 | 1.4 GB | 41 ms |

The changes within one row were not measured apart.

- **Resolvers.** At 60,000 instances, 47% of the CPU went to verifying syncs. The most popular
  services are also the largest, and all of their endpoints change, so each resolver follows
  thousands. That is real work of 1,000 agents, but it belongs on 1,000 machines. The default is now
  64, the result says how many ran, and `--resolvers` with `--shards` gives the full load.
- **Shared locks.** 68% of the CPU was `runtime.adjustsudogs`, under the collector's shrinking of
  stacks. I had expected signing or allocation. The likely mechanism is that each goroutine waiting
  for a mutex makes the collector walk the list of waiters behind it. Three mutexes were shared by
  all requests: the parent context's, the head cache's and the lookup checker's. With them gone the
  function left the top of the profile.
- **Lookups.** One goroutine needed only 9 s of CPU and still fell 36 s behind, evidently because
  each preemption put it behind thousands of runnable requests. Many workers with little work each
  catch up within one time slice. The report separates latency from the scheduled start and latency
  inside the call, and divides by the time of the last lookup, so that falling behind shows.

## Checking answers

Comparing each answer with a clock would be weak and slow. The generator knows the log index of
every registration that it has verified, and each answer names its head. So a complete answer must
hold exactly the planned addresses, including every registration below the head's size, and the head
must be at least as large as any receipt's from 5 s earlier. An unchanged answer is checked in O(1).

Hosts in one process share the cache of verified heads, which separate machines would not. That
saves the generator about 0.5 ms for each further host that sees a head, and saves the cluster nothing.

## Processor time per certificate

In a storm of 1,000 hosts that lasted 49 s, the generator spent 780 µs a certificate: 170 µs verifying
the certificate and receipt, 38 µs signing, and 170 µs deciding whether to hedge, half of it in verifying
backlog reports. Each call asked for and checked its own. Now one verified report postpones all the
calls on its connection (0329e6e).

| 48,000 requests from 300 hosts, two alternating runs | µs a certificate | Probes | Seconds |
|---|---|---|---|
| a815bd7 | 550; 569 | 31,968; 24,025 | 13.2; 12.7 |
| with shared reports | 421; 425 | 7,902; 8,309 | 7.8; 7.8 |

The replicas had also become faster, and a shorter storm needs fewer checks, so not all of that is this
change. Verifying with curve25519-voi under the standard library's rule takes 34 to 37 µs instead of 57.
It was not adopted: the gain is about 5%, and package `verify` would no longer run the code that stock
clients run.

## Open: refusals when the generator shares the replicas' machine

Once the replicas had become faster and the resolvers really warm, a loopback storm of 160,000 requests had up to 3% of
its lookups refused, and up to a quarter on a contended host. With the load on other machines it had none. The
replicas had refused at most two syncs each. `GODEBUG=schedtrace` showed the generator with about 3,000 runnable goroutines on 30
threads that got seven cores between them. A sync passes through several goroutines and waits in that queue each time, so it
misses its deadline, and its hedges then evict names.

I tried a process-wide semaphore of half the processors around the client's verification of replies:

| Version, in turn, on a contended host | Refused | Seconds | Median request |
|---|---|---|---|
| Semaphore | 0; 28,319 | 14.9; 25.2 | 13.8 s; 23.5 s |
| Without | 70,736; 956,072 | 14.9; 19.5 | 8.5 s; 9.1 s |

Each handover of a slot waits for the scheduler too, so verification fell behind until the storm's end. It was not
committed. Not built: the resolvers in a process of their own, which needs the generator's record of registrations shared with it.
