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

## Refusals when the generator shares the replicas' machine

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
committed.

### Four more attempts

These ran on an otherwise idle 32-core machine, each beside its parent: `storm --instances 160000 --hosts 1000
--lookups-per-second 200000`, with about 2,000,000 lookups. The first run on a new machine is always the slowest.

| Version | Runs with refusals | Lookup p99, ms | Median request, s | Seconds |
|---|---|---|---|---|
| Before | 3 of 4, up to 309,014 | 1,309 to 8,489 | 7.2 to 8.7 | 12.4 to 21.5 |
| Signing and verifying on a pool of workers | 0 of 4 | 359 to 638 | 9.1 to 14.0 | 11.8 to 17.7 |
| `GOGC` 300 in the generator, and no workers (c4b6f3a) | 1 of 9, 2,941 | 167 to 1,946 | 4.9 to 6.1 | 8.7 to 10.8 |
| The same with workers, and heads verified before the queue (8d6e1eb, removed in f73e6da) | 1 of 6, 44,331 | 152 to 3,758 | 4.9 to 14.1 | 8.7 to 16.9 |
| No workers; a connection renews a backlog report for all its calls (68a682a) | 1 of 8, 74,988 | 170 to 4,396 | 5.5 to 6.9 | 9.7 to 11.9 |
| The same, with the resolvers in their own process (f755c98) | 0 of 8 | 11 to 19 | 5.4 to 6.7 | 9.3 to 11.4 |

The last two rows alternated with each other, on a slower day than the third and fourth.

- **Workers** were meant to move the waiting out of the scheduler's queue. They added two handovers to each request, and in a trace the
  queue stayed as long. Verification fell to 2,000 a second until the replicas had finished, and then ran at 45,000. Part of that was
  all workers waiting for the one that verified a new head.
- **I blamed long collections.** They took 70 to 250 ms. But with the collector off, five runs of six had no hedge at all, so a collection is
  what tips the process over. From there it feeds itself: timers wake calls on the processors' local queues, the socket readers wait in the
  global one, and their replicas look silent.
- **The process cannot catch up**, because the kernel had placed its 29 runnable threads on 11 processors, beside the replicas' threads.
  It needs 7.5 cores and gets about that.

So no change inside the process was enough, and none is needed in the product: one client has at most 2,560 requests in flight, and only a
generator has 50,000. The resolvers' process gets every verified registration through a pipe, so it checks answers as before.
The requests' process still falls behind now and then: one run of those eight had 19,205 hedges. With 1,600,000 instances,
refusals fell from 0.03%, 2.2% and 0.5% at 9606061 to none in three runs at 9d0b978.
