# Where a storm's time goes

Seven replicas of 4 threads and a generator of 1,000 hosts share one AMD EPYC VM with 32 hardware threads and no AVX-512. Fsync is on, and every answer is verified.

    GOEXPERIMENT=simd go build -o bin/ ./cmd/...
    BREAKDOWN=1 PROFILE=replica tools/fleet/measure-storm 160000    # or PROFILE=client, or 1600000

## Before: 83329d92

| | 160,000, three runs | 1,600,000, two runs |
|---|---|---|
| Time | 4.08 to 4.21 s | 42.6 and 47.9 s |
| The limit, counted below | 1.3 s | 13 s |
| Half of the hosts had finished | 3.77 to 3.90 s | 41.4 and 47.5 s |
| 90% had | 4.05 to 4.17 s | 42.2 and 47.8 s |
| The long tail, from then to the last | 0.03 to 0.05 s | 0.4 and 0.1 s |
| The median request; the slowest 1% | 2.4 to 2.5 s; 4.1 to 4.2 s | 21 and 24 s; 41 and 48 s |
| Of the 32 threads, up to the 90%: replicas computing | 15.0 | 17.3 and 15.6 |
| The generator computing | 7.9 | 7.1 and 6.5 |
| Replicas in the kernel: sockets, files, page faults | 2.2 | 1.4 and 3.2 |
| The generator in the kernel: sockets, page faults | 1.6 | 1.2 and 2.2 |
| Idle while a thread waits for the disk | 0.3 | 0.4 |
| Idle otherwise | 4.8 | 4.4 and 3.8 |
| Loopback | 180 MB/s, 59,000 packets a second | 177 and 155 MB/s |
| Disk | 240 MB/s, 490 flushes a second, 29% busy | 348 and 307 MB/s, 31% busy |

The first storm on a new VM took 6.9 s, with 7.9 threads in the kernel: the hypervisor maps each page at its first use. The slower large storm was likewise the first to use that much memory.

**The limit.** The hashes and curve operations of a certificate take a replica 35 µs, and a client about 20, each measured alone on an otherwise idle core. That is 265 µs for all roles, on 32 threads.
It is optimistic, because a thread is half as fast when all are busy: a client's signature check takes 15 µs alone and 30 in the storm. Neither the loopback nor the disk is near its limit.

**The last hosts** are last because replicas serve hosts round robin, so all finish in the last round. Which site has most of the last 10% varies from run to run. There is no tail to attack.

**Waiting** is 15% of the machine. Each replica may have 2,048 requests unexecuted, and they wait for the leader's next batch and for three serial stages. **The rest is computing**, in µs for each certificate:

| A replica | 160,000: a follower; the leader | 1,600,000 | The generator | 160,000 | 1,600,000 |
|---|---|---|---|---|---|
| Event loop | 8.4; 12.8 | 8.5 | The hosts' event loops | 57 | 54 |
| Request checks | 9.4; 11.1 | 7.7 | The certificate's signature | 33 | 29 |
| Nonces | 8.1; 6.2 | 6.9 | The receipt | 30 | 27 |
| Openings and shares | 8.7; 7.0 | 7.8 | `crypto/x509` | 28 | 23 |
| Rules | 5.4; 5.1 | 5.9 | Go's collector | 29 | 21 |
| Tries | 5.7; 7.1 | 15.0 | A goroutine and a context for each request | 24 | 23 |
| Certificates and entries | 4.5; 4.1 | 3.8 | Sockets and TLS | 16 | 11 |
| Sockets and TLS | 6.4; 5.2 | 3.8 | Signing requests | 10 | 7 |
| Log, WAL, tiles and snapshots | 5.8; 5.5 | 9.1 | Go's scheduler | 8 | 9 |
| Go's collector and the arena's | 2.7; 4.0 | 8.9 | Decoding replies, and the rest | 11 | 10 |
| Go's scheduler, and the rest | 3.0; 2.7 | 1.1 | | | |
| **Sum** | 68; 71 | 79 | **Sum** | 246 | 214 |

A microsecond of a replica is 1% of the storm, and so are seven of the generator.

## Each change

A storm varies by about 5% between runs, which is more than any of these gains. So each has its row of the profile, from one pair of storms of 160,000 that differ in all five. Times are µs for each certificate.

| Change | Row | Before | After |
|---|---|---|---|
| A nonce takes 37 additions for 51, and eight nonces share each lookup, 4600bfe3 | A replica's nonces | 8.5 | 6.4 |
| The same alone: `curve.BenchmarkMultiplyBaseAll`, three times in turn | One product | 5.5, 5.9, 6.1 | 4.6, 4.3, 4.2 |
| A backlog waits up to 1 s for a shared signature, 7bb763a7 | A replica's request checks; the client's signing | 9.8; 9.9 | 8.6; 9.1, but 9.4; 11.1 in a later storm: **no measured gain** |
| Adjacent receipts hash their common nodes once, c67c7806 | The receipt | 26.3 | 19.3 |
| A wide table for the root, and prefetched addends, 4249a8d1 | The certificate's signature | 28.5 | 27.4; I had expected 20 |
| Bulk workers start one after the other, 633c9136 | The client's scheduler and loops | 8.8 and 55.4 | 7.0 and 53.6, but 9.4 and 54.2 later: **no measured gain** |

| All five, four times in turn | Seconds | Replica, µs | Client, µs |
|---|---|---|---|
| Without | 4.21, 4.15, 4.20, 4.32 | 65, 66, 67, 69 | 244, 236, 241, 234 |
| With | 4.07, 4.10, 3.77, 3.83 | 65, 68, 60, 61 | 239, 226, 212, 214 |
| With, and twice the unexecuted requests: not kept | 4.46, 4.06, 3.86, 3.93 | 71, 69, 63, 66 | 243, 216, 218, 204 |
| With, and a generator that starts each host's 160 requests together: not kept | 3.91, 3.98, 3.88, 3.90 | 62, 62, 59, 61 | 182, 189, 181, 191 |

## What I got wrong, and what did not pay

- **The generator needs 2.5 to 3.7 s of the 4 to start its requests.** It starts a goroutine for each, host after host, so a host's requests trickle in and share a signature among about 11, not 32. They are timed from the storm's start all the same.
  The last row above removes that. The client then meets its target, but the storm is no faster: 7 threads are idle, not 5. I did not keep it, since it changes the benchmark and not the product, and 846c52b0 has the old generator.
- **An earlier turn seemed to show that twice the unexecuted requests gain 20%.** Other tenants had disturbed the runs beside them. Eight threads for a replica, a hold of 40 ms and arrivals checked every 30 ms were in that turn, and showed nothing above its noise.
- **A variable-time inversion** by division steps took 1.7 to 2.1 µs against 3.3 to 3.7. That is 0.5% of a storm, for 110 lines in the check of every certificate. It is not in the history.

| Not built | Why, by estimate |
|---|---|
| Three replicas check a request's signature, and attest it to the others | Saves four sevenths of 3.2 µs in a dense storm, for one more message delay and a protocol change. With 40,000 hosts it would save about 6 µs. |
| SHA-512 in four lanes of AVX2 | AVX2 has no rotation, so about 0.7 µs of 2.3 |
| No second copy of a batch for the WAL and the core | A request has 300 bytes, so a copy takes under 0.1 µs |
| Several signatures from one set of nonces | The signers' nonces are additive shares. Using one under two challenges reveals the key share. |

## After: b1d78d9c

These alternated three times with 846c52b0, and other tenants disturbed the first round. c256e0b ran in the same rounds, without `--sites`, which it lacks.

| | 160,000 | 1,600,000 |
|---|---|---|
| Time | 5.23, 3.81, 3.81 s | 40.9, 38.1, 38.6 s |
| The limit | 1.3 s | 13 s |
| 846c52b0 | 10.2, 7.7, 6.4 s | 103, 95, 89 s |
| c256e0b | 19.7, 18.8, 16.4 s | not run |
| A replica's µs for each certificate; 846c52b0's | 82, 61, 61; 146, 124, 108 | 72, 66, 68; 183, 168, 159 |
| The client's; 846c52b0's | 269, 214, 216; 542, 416, 384 | 213, 188, 190; 426, 397, 382 |
| The largest replica, MiB | 779, 755, 772 | 2,460, 2,492, 2,460 |
| Half of the hosts had finished | 4.99, 3.56, 3.52 s | 40.6, 37.1, 37.7 s |
| 90% had | 5.21, 3.77, 3.79 s | 40.7, 37.7, 38.3 s |
| The long tail | 0.02 to 0.04 s | 0.2 to 0.4 s |
| The median request; the slowest 1% | 2.2 to 2.6 s; 3.8 to 5.2 s | 19 to 20 s; 37 to 41 s |
| Of the 32 threads, up to the 90%: replicas computing | 14.6 to 15.2 | 17.7 to 18.0 |
| The generator computing | 6.4 to 7.2 | 6.7 to 6.9 |
| Replicas in the kernel; the generator | 2.3 to 2.5; 1.8 | 1.4; 1.2 to 1.5 |
| Idle while a thread waits for the disk; otherwise | 0.3 to 0.6; 4.9 to 5.7 | 0.4 to 0.6; 3.2 to 4.3 |
| Loopback; disk | 160 to 200 MB/s; 250 to 280 MB/s, 30% busy | 180 to 190 MB/s; 350 to 390 MB/s, 35% busy |

`tools/fleet/measure-hosts h5`, three runs at 416ea4dc: a replica took 17.4, 14.7 and 14.4 s for 40,000 hosts, and 11.4, 10.2 and 10.3 s for 1,000. That is 1.53, 1.44 and 1.40 times, where the goal is 1.25.

## What stands in the way

- **Both storms take 2.9 times the limit, and no stage is above a quarter of a replica.** The targets need 50 µs of a replica. A follower's hashes, curve operations and tries alone take about 35 at 160,000:
  nonces 6.1, openings and shares 8.3, request checks 9.4, tries 6.7 and certificates 4.2. At 1,600,000 the tries and the two collectors add 15.
- **Less computing alone no longer shortens the small storm.** With the faster generator, processor time fell by about 7% and idle threads took its place. In one such run a follower's window was at its accounts' limits for 2.4 s of 4.5,
  and at the limit of unexecuted requests for 2.2 s. A request waited 0.10 s for its proposal, and 0.10 s for all later stages together.
- **The leader's event loop** takes 13 to 15 µs and a follower's 8 to 10, where the goal is 6. Its largest parts are lookups by digest and in the log (2.4), the pool (0.7) and the compact proposals (0.5). It is about half busy, so it does not bound the storm.
- **The client** spends 54 µs in its event loop, 23 to 36 in `crypto/x509` and 25 in Go's collector, with 17 kB of allocations for each certificate. The generator's own goroutine and context take 23.

## Open

- An account's limit starts at 4 requests, and the first rounds of a storm are small. Try a faster start together with the faster generator and twice the unexecuted requests. The one undisturbed run of the last two took 3.80 s, at 59 and 170 µs.
- Give both releases the faster generator, so that "at once" holds within 0.1 s for each host.
- With small hosts, 46 µs of signature checks for each host are most of the excess. Attested checks, above, are the only design that I found for it.
- Verify a run's replies in one job, with one inversion, and decode a run from a pooled buffer: about 10 µs of the client.
