# The cost of 40,000 resolvers to a replica

## Problem

The paper estimate for 40,000 resolvers of 100 prefixes was 100 MB/s and 2 to 4 cores over all
replicas when steady, and 740 MB/s while 53,000 names change in 15 s. The goal is one core a replica.

`BenchmarkReplicaSync` runs one real server with 5,714 sessions in virtual time and reads the process's
CPU time. It includes all seven members' attestations and garbage collection, and **excludes TLS and
system calls**. The machine's load average was 16 to 97, and identical runs differed by 40%.

## Steady state

| Changes | Syncs/s | Cores | MB/s |
|---|---|---|---|
| none | 7,142 | 0.11 | 11.4 |
| 10 a second | 7,142 | 0.19 to 0.20 | 15.4 |

Sessions store the selection, so a request is about 100 bytes. An unchanged name root costs one byte
of delta. A round shares its signatures, and a batch its consistency proofs. Sessions do not store a
trie version: a paused client would pin a whole old trie. The server retains served versions for 4 s,
and a resolver that is further behind gets a self-contained proof.

## The storm

I expected 50 µs a delta. It was 380 µs: the profile had 30% of all time in `encodeNode` itself, which
does little but follow pointers, and 35% in the garbage collector.

| Change, each on top of the last kept one | Cores | MB/s | Kept |
|---|---|---|---|
| first version | 3.4 to 3.9 | 172 | |
| reuse the delta buffer within a batch | 2.3 (3.4 beside it) | 172 | yes |
| compare node pointers only, never hashes | 2.4 (2.3 beside it) | 172 | no |
| the replica lengthens the interval | 1.1 to 1.6 | 95 | yes |
| load both children before descending | 1.46 to 1.56 (the same beside it) | 95 | no |

Both guesses about cache misses gained nothing, and neither was committed. What worked was fewer
syncs. Changes share their upper paths, so an interval 2.3 times as long gave replies only 1.3 times
as large. The replica asks for `delta length × sessions ÷ 40 MB/s`, which needs no controller state
and leaves a fleet of 1,000 hosts at 800 ms. The resolver caps the interval at 2 s.

The price is that changes take up to 2 s to appear during a storm in the 40,000-host fleet, and that a
lying replica can ask its own resolvers for 2 s at any time. The 5 s bound does not depend on it.

That left 1.1 to 1.6 cores before TLS.

## Cohorts and a compact diff

Three runs of each, side by side on a busy machine. The replies are the same 95 MB/s.

| Version | Commit | Cores |
|---|---|---|
| before | a815bd7 | 1.50 to 1.76 |
| cohorts: one round every 200 ms for resolvers with large deltas | a136c79 | 1.54 to 1.60 |
| cohorts and `trie.Diff` | 71d1213 and later | 0.64 to 0.70 |

A diff for each 20 ms round would not pay: 7,000 changes touch about 40,000 nodes, and a round's 60
resolvers visit little more than that. They did not even share a base version, since each had its own
interval. So the replica holds their nonces until the next multiple of 200 ms and rounds the intervals,
and about 570 resolvers share a pair of versions.

I expected the processor's cache to exploit that by itself. It gained nothing: half of the profile was
still loads in `encodeNode`. The diff copies each node on its first visit into a 56-byte array entry
that says whether it changed, and keeps the encoding of each fully selected subtree. Where the two tries
differ in shape it calls the old encoder, and a property test checks that the bytes are the same.

The price is that a miss can wait 200 ms behind a held refresh during a storm. A miss would also move
its resolver to a version of its own, so under load it is proven under the resolver's head (0486cc2).
That change was not measured by itself.

**With TLS, the goal of one core is not shown to be met.** I pointed 5,714 resolvers at one replica of
`septet dev`, from a generator patched to skip their deltas, while 54,000 names were created in 14 to
15 s. That replica sent about 90 MB/s, and in two runs used 1.3 cores more than the other six. This
overstates the cost by an unknown amount, since it had three cores to itself and the others shared five.
In its profile, building replies took 0.30 to 0.33 core, writing to all clients 0.23 to 0.30, and
reading from them 0.1. Not tried: one system call for all the TLS records of a reply, and removing the
two copies between a delta and its frame.

The resolver's side costs about 1 ms a sync in a storm, which matters only to a generator that runs
thousands. It now copies unchanged endpoints instead of decoding them (13f616e; decoding was 12% of
such a generator's profile), and resolvers that share a chain check a round's attestations once (71eb9dc).

## Measured by itself, with TLS

`tools/synccost` aims one replica's share of resolvers at a real replica, and subtracts its CPU time without them. The
machine was shared, and the versions alternated. Cores:

| Resolvers | Changes a second | Before, c042487 | Cohorts for all refreshes, 0fe37cf |
|---|---|---|---|
| 143 | 15 | 0.16, 0.18, 0.08 | 0.03, 0.08, 0.04 |
| 143 | 270 | 0.33, 0.30, 0.24 | 0.08, 0.16, 0.21 |
| 5,714 | 15 | 0.71, 0.65, 0.57 | 0.45, 0.45, 0.44 |
| 5,714 | 270 | 0.52, 0.47, 0.49 | 0.34, 0.42, 0.39 |

So the goal for 40,000 was already met at these rates, and the one for 1,000 was not. With 143 resolvers a round served
only about four syncs: up to 50 a second on each replica, each with 7 signatures, 4 verifications and 12 messages.

Refreshes now wait for the next multiple of 100 ms (58e4171). A resolver has one sync at a time, so that wait would delay its misses.
The reply's interval therefore brings it back 20 ms before a round, which also makes the requests arrive together.
In single runs at 15 changes a second, the cohorts alone took 143 resolvers from 0.30 to 0.15 core and 5,714 from 0.78 to 0.57,
and the timing took them to 0.06 and 0.41. The heads that a resolver sees stay 800 ms apart, or 900 if it misses its round.
Loopback replicas share a clock, so their rounds coincide, which flatters the result slightly.

Two tests caught mistakes. Hedges waited for a cohort at each further replica, and a resolver's first refresh came up to 100 ms
late. A sync that spells out its selection now skips the cohort, and its reply rounds the interval down.

**Traps in measuring.** For 26 s after a start, a replica with a large fleet builds its reserve of nonces, and used 0.54 core
without any resolver. With evenly spaced changes the baseline was 0.8 core at 270 a second and fell under load, since
consensus then makes fewer batches, so changes now start in 15 bursts a second. And 5,714 resolvers that started within 4 s once
never recovered: replies took longer than versions are retained, so each was a proof of 148 kB. Real resolvers shed names then.

**Bytes are unchanged**: 2.4 kB of head and proofs in each reply, and at 270 changes a second 12 kB of delta. By my estimate three
quarters of that is sibling hashes, so a tighter encoding would save about 15% and need version negotiation. It was not built.
Fewer names are the only large saving: [sync-congestion.md](sync-congestion.md).
