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

## Result

The steady goal is met five times over. **The storm misses it**, at 1.1 to 1.6 cores before TLS, for
15 s. Reply building is confined to two goroutines, so the excess cannot take the other cores from
consensus. Not tried: a compact array of the changed nodes, built once per pair of versions and walked
by every resolver of a round, and the untrusted relay tier.
