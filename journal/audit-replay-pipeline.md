# How fast an auditor can replay

## Problem

The goal was 100,000 entries a second on 8 cores, with every signature and seal checked. Serial replay
without signatures did about 35,000 (state-execution-cost.md). Signatures parallelize; execution does not.

## Measurements

`auditbench` serves 1 million entries over HTTP: 40,000 enrolments, 160,000 first certificates, then
renewals in random order. The figures are seconds for `GOMAXPROCS=8 septet audit --once`, start and final
save included. The versions ran alternately on the shared 32-core VM. Each column keeps its load average,
because load moved the results more than any change did.

| | Change | 1 certificate per seal, load 15–20 | The same, load 100–265 | 1,000 per seal, load 30–250 |
|---|---|---|---|---|
| A | parallel fetch and signatures; serial `Replay` and indexing | 23.5, 28.2 | 31.8, 38.6, 36.1 | 55.3, 48.6 |
| B | TBS derived with the signatures; hashing and indexing in stages of their own | 16.2, 19.2 | 41.3, 31.5 | 30.9, 30.1 |
| C | overlapped cache misses; edit flags per child; host names cached for the index | 14.3, 14.9 | 19.8, 18.0 | 20.6, 22.0 |

C was the product of the first round. Its final runs gave 57,000 to 73,000 entries/s with one certificate per seal, and
55,000 to 60,000 with 1,000. Over single seconds of renewals it reported 64,000 to 100,000.
**The goal was missed.** It used under four cores: the sequential stage took 14 µs per entry, where the goal
allows 10. B and C each bundle several changes, which I did not time one by one.

## What each step does

- **Small batches share a signature check.** In steady state a batch has one request, so 512 entries are
  prepared together, across seals. A signature then costs about 26 µs.
- **The TBS is derived from the logged entry**, in the parallel stage. Execution only confirms the index
  and the validity period, and otherwise falls back to the full derivation, which names the difference.
- **Hashing runs behind execution.** No decision depends on a trie hash. Execution takes the logged roots
  on trust and lists the changed nodes; the next stage hashes them and compares. The tries are persistent,
  so the last verified state is still there for the evidence when a comparison fails.
- **Cache misses overlap.** In B, with 1,000 per seal, execution took 25 µs: 11 in trie lookups, and 4 in a walk
  that loaded each sibling just to see that it was unchanged. `GetMany` walks 64 paths level by level, and a
  node now flags its edited children. Execution fell to 17.6 µs, and hashing, which loads 64 nodes' children
  ahead, from 11.5 to 6.8. Replicas execute large batches through the same code. Prefetching had been
  dropped earlier for gaining 11%; with hashing and the TBS gone from the stage, it matters more.

## What did not work

- Keeping the parsed grants and the encoding buffer across batches. The profile promised 12% of the stage.
  It gave 13.9 and 14.4 s against 15.4 and 13.7, which is noise, so I did not commit it.
- `GOGC=800` instead of 300: 13.6 s in one run, for twice the memory.
- I expected B to reach the goal. I had underestimated the lookups: this fleet has 40,000 hosts, whereas the
  earlier benchmark had one, whose two records were always in cache.

The remaining profile is flat, and a quarter of it is allocation for path copying. Not built: a scout that
executes in place without hashing, and hands a copy of its state to a full replay of each span. That would
remove the copying from the sequential stage, and needs the expiry indexes to be persistent too.

## Second round: the tries leave the sequential stage

The profile of C, for a million entries with 1,000 per seal, had 17 s in execution, 6 in hashing and 8 in the
collector, of 71 s in all. At 130,000 entries/s, 8 cores have 61 s, and no stage may take more than about 6. So the
sequential stage had to shrink to a third, and the total had to fall too.

The figures are again seconds for a million entries, from start to exit, with the versions in turn. The auditor and
the log's server shared the same 8 cores, at a load average of 55 to 90. Each row adds to the one above.

| | Change | Commit | 1,000 per seal | Processor s | 1 per seal | Processor s |
|---|---|---|---|---|---|---|
| C | before | 01d5fef | 18.1, 19.6, 21.4 | 66–78 | 18.3, 17.2, 17.3 | 62–66 |
| D | sorted merge at the commit, still in the sequential stage | 1f3bfdb | 18.5, 25.0, 21.4 | 67–78 | | |
| E | cached hosts, fewer allocations in `wire` | 1489189 | 16.4, 16.8, 16.2 | 67–70 | | |
| F | the terms of one key are merged in a batch of signatures | eb6c81c | 14.5, 14.5, 15.8 | 63–68 | 16.6, 16.1, 18.3 | 57–59 |
| G | **execution on a hash table; three stages for the tries** | 7bebc12 | 11.5, 10.7, 12.2 | 59–67 | 10.8, 10.2, 10.0 | 51–55 |
| H | cache of decoded keys; G to J of state-storm-cost.md | 2bd1fcb | 10.4, 11.1, 11.7 | 56–63 | 10.6, 10.0, 10.0 | 50–54 |
| I | the last save compresses in parallel | 9bad55a | 9.4, 10.8, 10.3 | 56–63 | | |
| J | a search record is encoded once | 5d30a36 | 9.7, 10.6, 10.2 | 57–64 | | |
| K | groups of 2,048 entries instead of 512 | 1a5e6fe | 10.0, 10.2, 10.0 | 56–57 | 9.2, 8.8, 9.2 | 47–50 |
| L | a search record is held once | aeacdba | 10.0, 10.6, 10.0 | 56–59 | | |
| M | requests and cached hosts are prefetched | c5fd4bd | 9.2, 9.9, 9.9 | 53–58 | 8.5, 9.0, 8.2 | 45–50 |

F cannot have gained much, since it is outside the limiting stage; that is the size of the noise. L lowered the
peak memory from 2.3–2.5 GB to 2.0, which is that of C with 1,000 per seal. With one per seal, C had 1.6 GB.

**G is the step that counts.** The rules never need a trie, only a map. So execution reads changed records from a hash
table, and lists its updates. Three further stages apply the lists to the hosts' half of the state trie, to the
instances' half and to the name trie. Each copies and hashes a node while it is in cache, and the last stage joins the
halves with one hash and compares the roots. The rules are the replicas' code, behind an interface with two
implementations. Every batch still has its persistent state, so evidence is made as before.

The deferred hashing of B and C is the losing design: 1f3bfdb has its last form, and 7bebc12 removes it. It kept
the path copying in the sequential stage, made a second core load every new node again, and let a trie exist without
its hashes. With it, after E, that stage still took 12.5 s, of which 4.4 were the merge.

| Not chosen | Why |
|---|---|
| The scout that I had proposed above | Its own execution is the same sequential 6 µs, and the full replays repeat it. |
| Tries updated in place, with a persistent copy every few thousand entries | I estimated that it saves 12 of 58 s with one certificate per seal, but evidence would need a second replay from the last copy. Not built. |
| Reusing replaced nodes | A reader of an old state would see them change. Not built. |
| At most 6 workers for the signatures, since a quarter of the cores' time is idle and I suspected that workers displace the sequential stages | 10.0, 10.0, 10.0 s against 10.1, 10.1, 10.0. With queues of 8 groups as well: 10.1, 10.3, 10.0. |
| `GOGC` 200 or 100 instead of 300 | 9.9 s and 1.7 GB, or 10.9 s and 1.1 GB, against 9.5 and 10.1 s and 2.2 GB; one run each. I had guessed that fewer page faults would pay for the collector. |

I had also guessed that execution would fall to 3 µs without the tries. It takes 6, spread over decoding, encoding
and misses in three hash tables, and it is again the limit with 1,000 per seal. Signatures take 16 µs of the 53 per
entry, and the tries 10. The 40,000 enrolments at the start cost about a second, because checking the order of a new
Ed25519 key takes 65 µs. A log of certificates for Ed25519 keys would pay that for each entry.

**Result.** With 3 million entries the audit does 147,000 to 149,000 entries/s with one certificate per seal, and
120,000 to 122,000 with 1,000. With 1 million, where the enrolments and the last save are a fifth of the time, it does
115,000 to 127,000, and 93,000 to 104,000 over nine runs at a load average of 60 to 90. So the goal of 100,000 is met
except by that short log on a busy machine, and the margin of 130,000 only with small batches.

## Measurements of an audit

The machine is a 32-core AMD EPYC VM that was busy with other work. The fleet has 160,000 instances on
40,000 hosts.

    taskset -c 0-7 go run ./internal/testing/auditbench -directory /var/tmp/log -size 1500000 -batch 1   # serves, and prints a command
    time taskset -c 0-7 septet audit --once --skip-members --log 127.0.0.1:7701 --genesis-hash HASH

| Entries | Certificates per seal | Entries/s, from start to exit | Processor time per entry | Peak memory |
|---|---|---|---|---|
| 1.5 million | 1 | 105,000, 109,000, 113,000 | 44 µs | 1.7–1.8 GB |
| 1.5 million | 1,000 | 137,000, 153,000, 162,000 | 37–42 µs | 2.3–2.9 GB |

The time of the second row is from a VM without other work. The server shared the 8 cores. The first 40,000 entries are enrolments, which take
a second, as does the last save. Execution is sequential and sets the limit, so more than 8 cores gain little.
At these rates 120 million entries take about 20 minutes. A log with many releases replays more slowly. `GOGC=100` halves the memory, and is about 10% slower.
The certificates are for P-256 keys; an Ed25519 key adds 65 µs of parallel work to its entry.

The saved state has 56 to 71 MB. Mirroring a log of 1 million entries took 15 s and 247 MB, and restoring it, with a
replay from the genesis, 37 s.

    GOMAXPROCS=4 go test ./internal/log/audit -run '^$' -bench Search -benchtime 3x -log-size 120000000

| Entries, half of them certificates | 1 million | 12 million | 120 million |
|---|---|---|---|
| Index | 17 MB | 205 MB | 2.0 GB |
| All certificates of a service | 0.8 ms | 9 ms | 61 ms |
| All certificates of a host | 0.4 ms | 7 ms | 55 ms |
| A pattern, which reads every service | 84 ms | 0.8 s | 3.5 s |

The records are synthetic, the files were in the page cache, and the load average was 40 to 260.
