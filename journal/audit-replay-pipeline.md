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

C is the product. Its final runs gave 57,000 to 73,000 entries/s with one certificate per seal, and
55,000 to 60,000 with 1,000. Over single seconds of renewals it reported 64,000 to 100,000.
**The goal is missed.** It uses under four cores: the sequential stage takes 14 µs per entry, where the goal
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
