# Telling a torn write from corruption

**Problem.** Dropping a torn tail is safe, since nothing in it was acknowledged. Dropping a damaged
but acknowledged record makes a replica forget a vote. Refusing to start on a torn tail is the
opposite failure (Tendermint #3089 and #3246).

| Option | Flaw |
|---|---|
| A checksum per record; corrupt if a valid record follows | Sectors of one write persist in any order, so a torn group can have a valid record after an invalid one |
| A frame per group; corrupt if a valid frame follows | A flipped bit in the last group looks torn |
| The same, with an empty frame appended after each sync | That frame is unsynced. If it is lost and the next group persists, a crash looks like corruption |
| The same, and the next group overwrites the empty frame | **Chosen.** Undetected only if power fails before the marker's writeback and that group is damaged too |

The first three were rejected on paper. Tests flip every bit, truncate at every byte, and inject
power loss, ENOSPC and a failed sync at every operation. The header checksum covers the file offset,
so a copy of a frame inside a record is not mistaken for a frame.

**A salt, after all.** The first format had none, to keep the simulator deterministic. I judged that a record
crafted for its offset could "at worst" turn a torn write into a corruption report. Both halves were wrong. A
corruption report makes the replica a learner, all replicas' logs have nearly the same length, and one forwarded
request of 32 KiB holds headers for 2,048 offsets. So one liar and a shared power loss cost up to three correct
members their votes in the simulator, which halts the cluster. And a salt changes bytes but no length or decision,
so runs still reproduce.

| Option | Flaw |
|---|---|
| Trust the length of a valid header, and search only after that frame | The header's sector may be the one that is lost |
| Escape the magic in payloads, or put a header in every sector | A second framing beside that of version 1, and a pass over each append |
| A random initial value of the header's CRC | 32 bits: a record of 2 MiB has 2^17 guesses |
| A random magic as well | **Chosen.** 64 bits, no longer frames, and version 1 is the case of a fixed salt |

Open rewrites a file of version 1, since appends to it would stay exposed until its next compaction.

After a failed `fsync`, Linux keeps the pages readable and marks them clean. A restarted process
would read a vote that is not on disk. So Open writes the last frame again before it syncs.

**Preallocation.** `go test -bench . ./internal/base/wal`, three alternating runs, µs per append:

| Record | Growing file | Zero-filled ahead, at most 256 KiB |
|---|---|---|
| 500 bytes | 251, 274, 299 | 172, 167, 200 |
| 300 KB | 1,923, 685, 1,172 | 781, 921, 800 |

Small appends gain a third. For large ones the difference is within the noise.

**A wrong guess.** The log store starts a new journal about once a second, and each must grow again
from 4 KiB. I expected those steps to set the append p99, and preallocated each new journal off the
append path (b047d35). Six alternating pairs on a busy machine, p99 in ms, without → with: 2.1 → 1.5,
2.0 → 1.5, 1.8 → 2.2, 3.9 → 13.2, 7.6 → 9.9, 2.6 → 1.2. Three were better and three worse, so
0dfc6a0 removed it.

**The salt's position.** It first followed the version in the same record. The first release takes a version record of
any length but 1 for corruption, and replaces the file. Starting it on seven upgraded data directories erased two
committed entries, one of them with a receipt, and left seven learners. With the salt before the header it exits with
`format version is 2, expected 1`, and no file of the data or key directory changes.

## The format

A write-ahead log is a sequence of frames, one per append: a 4-byte magic, the payload's
length, its CRC-32C, a CRC-32C of those 12 bytes and the frame's 8-byte file offset, and the
payload. A payload is a list of records with 4-byte lengths. The first frame holds the version, 2, and then an
8-byte salt with the header. The salt is random, and each rewrite of the file adds 1. It is the magic and the header CRC's initial value in all later frames, so no record
can imitate one. The first frame uses `f7 57 41 4c` and 0. An empty frame marks the end.
