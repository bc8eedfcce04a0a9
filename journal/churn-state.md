# The state that churn leaves

## Problem

A fleet of 1,000,000 instances with 1,000 starts and stops a second must fit a replica of 4 GB, which restarts in 10 s. `BenchmarkChurn` runs it in log time, with 100,000 hosts,
1-hour certificates and half of the stops within a minute of the start. At a tenth of that size the state did level off after an hour, but at 447 MB, or 4.5 GB in full.

| At a tenth | Records | Bytes each in the arena and the timers |
|---|---|---|
| Instances, with registration and name | 100,000 | about 1,050 |
| Tombstones | 360,000 | 360 |
| Pages of released certificates | 325,000 | 264 |

A tombstone lasts for an hour whatever the lifetime, because a withheld request is valid for that long. My first levelling test warmed up for two lifetimes of 20 minutes, and failed for that reason.

## Released certificates

| Option | Outcome |
|---|---|
| No page: find a host's tombstones through an index | It saves as much. But a dry run has no index, and an instance that is leased again would still need pages. Not built. |
| Append to the host's latest page | The host record needs a pointer, and a page outlives its first certificate by the time that 16 take. Not built. |
| **One open page for each host and rounded expiry** | 96,000 pages in place of 325,000. The heap fell from 447 to 385 MB. |

The key follows from the certificate, so a release reads one page. A full page moves to the key of its first certificate, or to [the next unused one](bugs/authorization/shared-page-overwritten.md). It is a rule of state version 4.

Leaves without their stored hash would save 350 MB in full, and cost a hash of the sibling at each insertion and in each name delta. Not built.

## Snapshots

One was due every 100,000 entries, which is 1.4 GB every 40 s for this fleet. The interval is now at least one entry per 32 leaves: 275,000 entries, or 5 kB written for each.
A longer one would lengthen the restart, which replays them.

## Replay

The Replayer kept every changed record in a map, so an auditor held the state twice. It also kept a second trie for the kinds of records that
are scanned, and hashed that on its serial stage before each scan, which every release makes. It now uses the executor's overlay, with a layer for each unfinished group.
At a twentieth, on a busy machine and in one run each, 13,755 entries of churn replayed in 0.35 s instead of 0.57.

An overlay keeps deletions, so the scan for expired requests would pass those of all unfinished groups in every batch. It now starts at the last batch's age.

The overlay has a cost. A renewal used to find its record in the map, and now reads the trie. Audits of 1,500,000 renewals on 8 cores, alternating, beside other benchmarks:

| Certificates per seal | Replayer | Entries/s | Peak MB |
|---|---|---|---|
| 1 | map | 118,000, 117,000, 118,000 | 1,906 to 1,928 |
| 1 | **overlay** | 109,000, 105,000, 113,000 | 1,727 to 1,824 |
| 1,000 | map | 104,000, 103,000, 106,000 | 2,702 to 3,263 |
| 1,000 | **overlay** | 94,000, 94,000, 98,000 | 2,300 to 2,925 |

That is 8% slower, and the last row misses the goal of 100,000. I kept the overlay for churn, and because the map grew to the size of the state. The serial stage is the limit, and lookups with their prefetch are a quarter of it.
So a cache of at most 400,000 changed instance records now precedes the overlay. In four alternating profiles on a busy machine, loading a
record fell from 23 to 30% of that stage to 12 to 16%, and storing rose by about 5 points. Audits of 1,200,000 entries took 9.9, 8.5, 8.4 and 8.7 s against 8.3, 9.8, 8.4 and 10.1, which is within the noise.

## At full size

One run of `BenchmarkChurn` on four cores, with the arena's trigger for bursts:

| Log time | Live heap, MB | Of it, the arena's pages | Of those, live nodes | Records |
|---|---|---|---|---|
| 15 minutes | 2,187 | 1,893 | 1,439 | 3.6 million |
| 30 | 2,710 | 2,362 | 1,816 | 4.8 |
| 45 | 3,187 | 2,782 | 2,202 | 5.9 |
| 60 | 3,631 | 3,168 | 2,600 | 7.1 |
| 75 | 3,721 | 3,218 | 2,579 | 7.1 |

So the state levels off at 3.1 GB without its garbage.
The run reached its timeout before it reported the restart. From a tenth and a twentieth, restoring would take 5 to 6 s, and replaying a whole interval up to 7 s more.
After a storm of 1,600,000, a real replica was ready 3.7 s after `kill -9`, and 14.2 s after a start without data (`RESTART=1 tools/fleet/measure-storm 1600000`, one run).

## A real replica

Seven replicas of 83329d92 ran 66 minutes of peak churn with 1,000,000 instances on 10,000 hosts. The largest had 1.8 GB resident at the start, 2.7 at 15 minutes, 3.3 at 30, 4.15 at 45, 4.3 at 57 and **4.8 at 66**.
A heap profile then showed 4.31 GB: 3.85 of arena regions, 0.19 of timers, 0.11 of key lists and 0.04 of the log's window. Only the arena exceeded the benchmark's figure.

A heap profile cannot say who holds a node, since it charges a region to its first allocation. Reading every field of type `View` found one that
[retained the state of the last member's renewal](bugs/recovery/control-comparison-retains-old-state.md), for up to half a certificate lifetime. b1d78d9c removes it.
That fits the soak, whose growth rose after the first renewals at 24 to 30 minutes, but no profile proves that it is the whole excess.

To measure it, a copy of the benchmark kept one `View` and replaced it every 30 minutes. One run each at a quarter of the size, multiplied by four, in MB:

    go test ./internal/state -run '^$' -bench Churn -benchtime 1x -v -cpu 2 -churn-divisor 4 -churn-duration 3h

| Log time, minutes | Live heap | Arena's pages | Live nodes | With the `View`: live heap | Arena's pages | Live nodes |
|---|---|---|---|---|---|---|
| 30 | 2,624 | 2,268 | 1,800 | 3,364 | 3,008 | 2,632 |
| 60 | 3,536 | 3,072 | 2,588 | 4,680 | 4,216 | 3,624 |
| 75 | 3,648 | 3,140 | 2,568 | 5,060 | 4,552 | 3,848 |
| 90 | 3,648 | 3,140 | 2,568 | 5,600 | 5,088 | 4,388 |
| 120 | 3,644 | 3,140 | 2,548 | 5,596 | 5,088 | 4,352 |
| 180 | 3,644 | 3,140 | 2,552 | 5,664 | 5,156 | 4,360 |

So the retention was bounded, but cost up to 2 GB, and the soak ended before its peak. The copy overstates the soak's first half hour, in which the retained state preceded the fleet.
Without it the heap is constant from 75 minutes on, as it was for four hours at a twentieth. Of the arena, 18% is garbage or free slots, and that share does not grow.

| After three hours, multiplied by four | Count | MB of values | Kept |
|---|---|---|---|
| Instance records | 4,600,000, of which 3,600,000 are tombstones | 787 | a tombstone for an hour, or until its certificates expire |
| Pages of released certificates | 900,000 | 167 | until they expire |
| Registrations | 1,000,000 | 55 | while registered |
| Hosts, with principals, incarnations and processes | 500,000 | 45 | while enrolled |
| Name leaves | 1,760,000 | not measured | while in use |
| Timers | 5,600,000 | 224 | until the deadline |

Each leaf adds 144 bytes or more for its header and its inner node, which is half of the live nodes.

A replica also holds 15 s of name versions (about 50 MB, on paper), and the `View` of a snapshot while it writes or serves that. In the soak its resident memory exceeded its live heap by 0.3 to 0.5 GB, which includes 0.2 of headroom.
**I therefore estimate 4.0 to 4.3 GB, constant after 75 minutes. No replica has run the hour since the fix, and the goal of 4 GB is not shown.**

## What one host can add

With the default quotas and the longest names, in one run of the state machine alone:

| What | Bound | Live heap, MB |
|---|---|---|
| 1,000 endpoints with 64 tags, 8 ports and 8 KiB of labels | `max_instances` | 137 |
| Three further registrations of each | the same | 29 |
| 8,000 more | the allowance | 77 |
| 360,000 tombstones, or as many records of requests | an hour of `operations_per_minute` | 169 |

A charge by size would refuse the tags that the manual grants to each instance, so the manual now gives these bounds.
[Released leases and their timers](bugs/storage/released-lease-outlasts-its-certificates.md) had none but the lifetime.

## Beyond 2^32 entries

The fleet's log reaches that in 19 days. Reading found no 32-bit index in the store, the proofs, the sequence numbers or the auditor, and a test agreed: it pads a real log with
copies of one entry, whose subtrees have one hash for each height, and stores only the tiles on two paths.

The log then ended at 2^38 entries, after three years at this rate. That was the file of leaf hashes nearing ext4's 16 TiB, and five levels of tiles would have ended it at 2^40. Neither needed a state version:
the file continues in a second one, and an edge has a sixth level, under its own format version, only once that has a hash. The limit is now 2^43, or 105 years, since a sequence number is a log size and 20 more bits.
The test at those sizes found [a bug in the auditor](bugs/audit/index-file-for-each-skipped-segment.md).

## Open

- [A later soak](limits-at-full-size.md#memory-under-churn) levelled off at 3.5 GB.
- Tombstones stand in the way of 4 GB: 1.3 GB, because a withheld request is valid for an hour. Keeping them for less needs a new state rule. Without one, leaves without their hash would save 350 MB, and timers and key lists with keys of 8 bytes about 200 MB, on paper.
- The arena keeps its peak size, since it returns only regions without any node. At a twentieth of the size it had 165 MB after 75 and 150 minutes of churn, and after 210 more without any, when its live nodes were back from 129 to 56 MB.
  A second peak reused those pages, and added none.
- At a quarter of the size, on two cores of a busy machine, restoring took 1.9 and 2.9 s, and replaying an interval 2.0 and 1.7 s. A restart in 10 s after an hour of churn is therefore unlikely.
