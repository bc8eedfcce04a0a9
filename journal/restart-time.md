# The time of a restart

## Problem

After a power loss inside a burst, issuance resumed 5 to 6.5 s after the processes started. The goal is 3 s. After a
long outage, the fleet took over twice as long as at its first boot.

I expected view changes and timers. Seven replicas on a busy machine, killed at 295,000 entries with a snapshot at 161,000,
needed 6.35 s for the first certificate: 4.8 to 5.2 s to open the data, and the rest for the start path. In the simulator, where
opening is free, the first certificate after a seven-hour outage follows the fifth start by 0.12 s, or by 0.31 to 0.38 s if the starts
are spread over a second. Without the first two leaders it takes 0.80 to 0.85 s, and lookups return before it, after 0.42 to 0.58 s
(1.6 s in one of six runs). So the start path stayed as it was.

## Opening the data

`ledger.Open` on that data, with four cores of a shared machine and a warm page cache. The versions alternated.

| Change, each on top of the last | Seconds | CPU seconds |
|---|---|---|
| Before | 3.15, 2.81, 3.34 | 3.2 to 3.7 |
| Verify snapshot chunks in parallel, and join their proven subtrees instead of inserting each leaf again | 2.21, 2.14, 2.47 | 3.3 to 3.5 |
| Replay through the auditor's pipeline, and hash no trie before the stored head | 1.62, 1.95, 1.90 | 3.3 to 4.0 |

The gain is all from parallelism: the saved hashing does not show in the processor time, so a replica with one free core gains nothing.
Reinsertion had also proven that a sealed trie is well formed, which `CheckStructure` now does. A snapshot is read once, not twice,
and 16 bundles at once. Both are for slow disks, and neither was measured on one.

With a million instances, half of them renewed since the snapshot (`BenchmarkOpenInsideABurst -instances 1000000`), the time fell
from 13.4, 13.1, 14.0 s to 5.1, 5.8, 4.8 s. That still misses 3 s. Execution is sequential, at about 7 µs per replayed entry.

- **Hashing every 32,768 entries,** to overlap it with execution, gave 1.52, 1.66 and 1.53 s against 1.60, 1.82 and 1.60 s
  at 300,000 instances. That is within the noise. Not kept.
- **More snapshots inside a burst** would shorten the replay, and lengthen every burst. Not built.

## Separate machines

One run each of `tools/fleet/cases/restart.cases`, in three sites. The machines' speed varied much between cases, and the hosts
sent 28,000 to 45,000 hedges. The processes were killed, so the page cache was warm.

| Fault inside a burst of 160,000 | Result |
|---|---|
| All seven are down for 2 s, at 74,000 entries | longest stall 4.56 s, which is 2.6 s after the start; no view change |
| Two are down for 2 s, and one loses its data | 21.6 s; they have a certificate 1.5 and 3.9 s after opening their data |
| Two are killed | 145,778 certificates in 31 s |

Proposals that were undecided at the power loss are older than the clock skew bound after a longer outage. That is the likely
cause of one view change in such a restart on loopback, which cost 0.35 s. It remains.

## The agent

| Cause | Change | Gain |
|---|---|---|
| 256 requests in progress, whatever the host's size | One for every 16 identities, from 256 to 2,560 | 50,000 instances in 7.0 and 6.2 s instead of 12.7 and 9.3 s, for 55 MB more. The Go client, without key generation, takes 5.9 and 4.2 s. |
| A backoff of up to 30 s followed each timeout | It counts from the start of the attempt | Found by reading; not measured |
| The wait for a CRL started with the expired certificate, and accepted an expired CRL, so instances were written twice | It starts with the first usable certificate, and needs a valid CRL | Found by reading; not measured |

Syncing a whole file system once, in place of each file, would also wait for the workloads' own writes. Not built. The fleet has not
been restarted again, so the goal of 12 s is not shown.

## Interfaces

`tools/peers/run -parts interfaces -key-types p256` on a shared machine gave the table of interfaces that docs/performance.md had at 846c52b0.
One of three runs of the Workload API at 1,000 instances took 50 s. I blamed the retry budget, which declined
hedges had overdrawn in a storm. [Stalls remained](restart-with-agents.md#a-stall-of-one-host) after that was fixed.
