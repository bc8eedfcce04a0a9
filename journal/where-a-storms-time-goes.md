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
