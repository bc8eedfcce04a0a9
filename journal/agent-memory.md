# The agent's memory per instance

## Problem

One agent with 160,000 instances peaked at 4 GB, and one with 4,000 instances that have files at 186 to 252 MB.
The goal is 50 MB, of which the mapped executable takes 19 MB and an agent with one instance 5 MB more. That
leaves 6.5 KB for each of 4,000 instances, with the collector's headroom and the requests in flight. Each instance
had two goroutines, a parsed certificate and a receipt, and up to 1,024 made requests at once.

## Steps

Peak resident memory with 4,000 instances, from an empty state to ready, in single runs. The agent shared 4 cores
with its seven replicas, on a machine with a load average of 50 to 110.

| Step | Peak |
|---|---|
| Before | 186 MB |
| Work queues instead of goroutines, 256 requests at once, no credential in memory once it is written | 81 MB |
| Issuance waits for its own write; 48 writes at once; streamed metrics | 60 MB |
| `GOGC=50` | 53 MB |
| 16 writes at once, `GOGC=40`, and at most 20 problems repeated in `/readyz` | 47 MB |

- **The first backpressure did not work.** An identity passed through the writers' semaphore before it went on.
  That admits as many credentials as it writes, so the queue never shrank: a heap profile held about 1,000.
- **Each blocked fsync is a thread.** 48 writes of five files made 205 threads.
- **A registry holds every series during a scrape,** which added 8 to 13 MB after a restart. Each family now has a registry of its own,
  and five scrapes did not raise the peak in four runs.
- **Not built: an encoded credential in memory, with a weak pointer to the parsed one.** By my estimate it needs
  2.7 KB per instance, which is 11 MB before the collector's headroom. The files already hold it, so a new CRL
  reads them back, and damaged files cause a renewal.

## Result and cost

Three alternating runs of each:

| | Peak, first start | Time to ready | Peak, restart | Time to ready |
|---|---|---|---|---|
| Before | 223, 236, 252 MB | 8, 31, 36 s | 225, 195, 223 MB | 10, 17, 17 s |
| After | 47, 51, 47 MB | 31, 34, 33 s | 43, 42, 42 MB | 30, 29, 31 s |

Fewer concurrent writes can make the first delivery to thousands of instances slower, and a restart rewrote every
file. Identical files are now left alone, and DNS no longer waits for the stored credentials to be verified.
A wait for the write that timed out after 2 s was the likely cause of the 51 MB, so it is now 5 s. One run with
the first and the last of these changes had 49 MB and 21 s, then 42 MB and 21 s for the restart, which is bound by
signature checks on the shared cores.

Without files, 4,000 instances peaked at 41 MB, and 160,000 at 290 MB, or 323 MB after three scrapes. Instances
with a health check still have a goroutine, so that slow probes do not delay each other.

## A timer that retained every certificate

With the shared calling policy the peak rose to 60 to 110 MB, and a heap profile again held certificates that were already written.
A call's 5 s timer pointed into a struct that was embedded beside the reply. With a separate allocation the peak is 58, 50, 52 and 56 MB,
of which 21 MB is now the executable. That is still above the goal.

## Four threads on one core

On one-core machines, DNS stalled while the agent rewrote the files of 161 instances for a new root. With one scheduler thread, the
DNS goroutine probably waits behind each of 16 deliveries that enters a system call. In one run, side by side:

| `GOMAXPROCS` | Hosts | p99 of a lookup, ms | p99.9 | Peak memory, MB |
|---|---|---|---|---|
| **1** | 5 | 29 to 143 | 48 to 319 | 39 to 41 |
| 4 | 3 | 20 to 30 | 36 to 50 | 44 to 45 |

I made four the least (e0b606d) without checking the cost. `tools/peers/run -parts dns` then answered 99,000 queries a second on one
core, against 226,000 with one thread. With four threads and one socket it was 140,000. So the change is reverted, and the stall remains.

## With incarnations, relays and the new APIs

`tools/fleet/measure-agent COUNT` on a 32-core machine, from an empty state to ready. The executable's pages are 24 to 26 MB of each figure.

| Instances with files | 10 | 161 | 4,000 |
|---|---|---|---|
| Peak, MB | 35, 36, 37 | 44, 47 | 78 |

So 50 MB holds up to roughly 200 instances. At 4,000 a heap profile is flat: about 24 MB are live, no allocation site has over 1.7 MB, and stacks and the runtime's tables for 32 processors take 17 MB.
The goal would need under 2 kB for each instance, which is a new layout of the agent's and the host core's records, and was not tried.

## Figures and limits

An agent peaks at about 28 MB with one instance and at 50 to 58 MB with 4,000 that have files, of which 21 MB is the
shared executable. With 50,000 instances and no files it peaks at 220 MB. A health check adds a goroutine to an instance, and the Workload API about 6 KB. Unless `GOGC`
is set, the agent uses 40. It runs at most 16 writes and 256 reload commands for each file system, and 512 in all. It has 256 requests
in progress, or on a larger host one request for every 16 instances, up to 2,560.
