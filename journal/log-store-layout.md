# The log's files

**Problem.** An append is on the issuance path and may cost one sync. A certificate may take 350
bytes with its seal and hashes, even at one certificate per batch. Start-up must not grow with the
log, and a new replica must work before it has the history.

**One file per tile** was ruled out by the earlier study: partial tiles must exist for every signed
size, which costs 13–20 KB per entry at our rates. We store only full tiles and slice on demand.

**Journal plus checkpoint.** Appends go uncompressed to a write-ahead log. `Maintain` switches to a
new journal, writes the completed tiles, and then replaces a checkpoint that holds the right edge.
It holds the append lock only to swap pointers. I rejected rewriting a single journal, because that
holds the lock across two syncs and a rename. Open took 4–20 ms cold at 120 million entries.

The checkpoint's edge is also the state-transfer message, and one function verifies both. The edge
includes the last tile even when it is full. With only partial tiles, a log installed at a multiple
of 256 could neither read nor prove its own last seal.

**Holes and damage** share one interval set per level, saved in the checkpoint. A backfill cursor
would be smaller, but needs a second list for damage and rereads tiles to advance.

**Compression**, per bundle of 256, on 51,200 generated entries. Bytes per certificate include 34.2
per entry for hashes. Raw entries are 305 and 134 bytes.

| Codec | Batch of 1 | Batch of 1,000 | Time per bundle (batch of 1; of 1,000) |
|---|---|---|---|
| None | 507.0 | 337.0 | |
| gzip level 1 | 356.8 | 268.5 | 0.42; 0.65 ms |
| zstd fastest | 347.9 | 264.3 | 0.46; 0.78 ms |
| **zstd default** | **340.0** | **260.3** | 0.70; 1.2 ms |
| zstd better | 340.3 | 260.6 | 1.1; 2.3 ms |
| zstd best | 337.3 | 257.4 | 5.2; 7.5 ms |

Entropy coding of all literals changed nothing, and "better" was worse than default. The floor is
292 bytes: 192 random in the certificate entry, 32 in the seal and 68 of hashes. Default leaves 10
bytes of margin for about 0.1 core at 20,000 entries/s. The full 120 million entries measured 340.0.
If every one-certificate batch also changed the name root, the figure would be about 372.

**Serving.** Bundles are recompressed with gzip, which stock clients decode. That halves the
handler's rate (310,000–610,000 → 150,000–280,000 entries/s) and saves 23–34% of bundle bytes.
The handler has one worker, to bound what auditors take from issuance. Its effect on issuance
latency in a running cluster is not measured here.

## Sizing a replica

For each replica, with 160,000 instances, 6-hour certificates and 90 days of retention:

| Resource | Provision | Basis |
|---|---|---|
| Disk | 250 GB of local SSD for three years | At 15 requests a second each certificate has its own seal, so 90 days hold about 260 million entries, or 45 to 65 GB. Hashes are never pruned, and add about 36 GB a year. |
| Memory | 8 GB | From 125 hosts or 20,000 instances, a replica keeps 700 MB ready for a storm. A storm took up to 1.5 GB, and the rest is margin and page cache. Far above 160,000 instances, set transparent huge pages to `always`. |
| Processor | 4 cores | A burst of renewals took 2.5. |
| Link | 1 Gbit/s | Without relays, 40,000 resolvers took 20 to 41 MB/s, and the leader 24 MB/s more in a burst. |

This fleet has 100,000 hosts and 1,000,000 instances with 1-hour certificates. It starts 1,000 instances a second and stops as many, all day.
With renewals and seals, its log grows by about 2,650 entries a second, or 230 million a day. The disk figures are calculated from that rate and from the
measured 260 bytes per certificate. They count a release as a certificate, so they are upper bounds.

| On each replica | Rate | Retention of 7 days | Retention of 90 days |
|---|---|---|---|
| Entry bodies, kept for up to 1.25 retentions | 52 GB a day | 460 GB | 5.9 TB |
| Hashes, never pruned | 7.8 GB a day | 2.9 TB a year | 2.9 TB a year |
| Up to 12 snapshots of 1.45 GB | one every 100 s | 17 GB | 17 GB |
| Disk for the first year | | 3.4 TB | 8.8 TB |

Bodies and hashes scale with the average rate of entries. At the full rate the log passes 2^32 entries after 19 days, and reaches
its limit of 2^43 after 105 years. A test covers both sizes.

The state does not grow with the log. A stopped instance leaves a tombstone for an hour or until its certificates expire, whichever is later, and its host keeps a list of those
certificates. So the state levels off after one hour, or after one lifetime if that is longer. For this fleet it then takes 3.1 GB, or 3.7 GB with its garbage. The [process](churn-state.md#a-real-replica) needs about 0.5 GB more, so give a replica 8 GB:

    go test ./internal/state -run '^$' -bench Churn -benchtime 1x -v -cpu 4 -timeout 20m   # 75 minutes of log time

After a storm of 1,600,000 instances, a replica with four threads was ready 3.7 s after `kill -9`, and 14.2 s after a start without data. That is one run of
`RESTART=1 tools/fleet/measure-storm 1600000` on a busy 32-core AMD EPYC VM.

## Measurements at 120 million entries

    go build ./internal/testing/logbench
    export GOMAXPROCS=4
    ./logbench build -directory /var/tmp/log -size 120000000   # 10 minutes, 21 GB
    ./logbench proofs -directory /var/tmp/log
    ./logbench transfer -directory /var/tmp/log
    ./logbench append -directory /var/tmp/log -rate 270

The log alternates certificate entries (305 bytes) and seals (134 bytes) in the production
encoding, for 160,000 instances on 40,000 hosts. Random bytes stand in for keys, signatures and
hashes. Nothing is pruned, and every proof is verified. "Cold" evicts all hash files from the page
cache before each call; a cache in the hypervisor may remain.

The machine is a 32-core AMD EPYC VM with ext4 on a virtual disk. It was busy with other work (load
average 19 to 122), which inflates every p99. Ranges cover three runs, or six at 120 million; the
last four rows are one run.

| Entries | 1 million | 12 million | 120 million |
|---|---|---|---|
| Disk | 0.17 GB | 2.04 GB | 20.4 GB |
| Open, cold | 3–19 ms | 5–18 ms | 4–20 ms |
| Live heap after open; after appends and proofs | 0.3; 12 MB | 0.3; 12 MB | 0.3; 12 MB |
| Inclusion proof, last 20,000 entries, p50 | 5–6 µs | 6–7 µs | 6–7 µs |
| Inclusion proof, any index, warm, p50 | 23–24 µs | 25–27 µs | 32–35 µs |
| Consistency proof, any size, warm, p50 | 22 µs | 24–26 µs | 30–35 µs |
| Inclusion proof, warm, p99 | 0.17–0.26 ms | 0.25–0.40 ms | 0.11–0.76 ms |
| Inclusion proof, cold, p50 | 0.40–0.77 ms | 0.30–0.38 ms | 0.47–1.4 ms |
| Inclusion proof, cold, p99 | 6.6–8.4 ms | 2.6–5.6 ms | 2.8–9.8 ms |
| Consistency proof, cold, p99 | 4.3–10 ms | 2.9–5.5 ms | 1.7–16 ms |
| One bare 8 KiB read, cold, p99 | 3.1–5.7 ms | 1.2–7.5 ms | 2.1–3.8 ms |
| Read one entry, cold, p50 | 0.6–1.5 ms | 0.7–1.3 ms | 0.8–2.1 ms |
| Export and install the edge | 43 ms | 21 ms | 11 ms |
| Backfill all hash tiles, without a network | 1.1 s | 9 s | 87 s |
| Backfill bodies, entries/s | 97,000 | 110,000 | 164,000 |
| Scrub pass | 2 s | 27 s | 293 s |

A cold proof makes at most one disk read per tile level, three at 120 million entries, so the
disk sets its p99. On four idle 4-core VMs, one run each at 120 million entries, inclusion proofs had a
warm p50 of 35–41 µs and a cold p99 of 0.58–1.5 ms, and consistency proofs 35–42 µs and 0.58–0.79 ms.

A live cluster was measured on those VMs with a state of 160,000 instances, all hashes of 120 million
entries and the bodies of the newest 80 million (15 GB). `logbench graft -directory DATA -size 120000000
-keep 80000000 -genesis FILE KEYS...` gives a stopped test replica that history.

| From process start until `/readyz`, three runs | Seconds | Memory |
|---|---|---|
| One replica, after `kill -9`, with a cold page cache | 1.8–2.1 | 320 MB |
| All seven at once, one run | 1.8–2.9 | 270–330 MB |
| An empty data directory: snapshot, key rotation and certificate | 2.9–3.1 | 250–280 MB |

Opening the data grows with the fleet. With a million instances, half of them renewed since the last snapshot, it takes 5 to 6 s on four
cores: `go test ./internal/log/ledger -run '^$' -bench OpenInsideABurst -instances 1000000`.

| Certificates per seal | Bytes on disk per certificate, with seal and hashes |
|---|---|
| 1 | 340 |
| 1,000 | 260 |

These are renewals. A batch that also changes a name adds 32 incompressible bytes to its seal.

An append of one certificate and its seal, at 270 a second, takes 0.42 ms at p50 and 1.1 ms at p99
on the idle machine, and 1.7 ms and 12–19 ms at a load average near 100. The HTTP handler serves
310,000–610,000 entries/s with their hash tiles, or 150,000–280,000 with gzip.

## Limits

| Limit | Value |
|---|---|
| Entry | 65,535 bytes |
| Log | 2^43 entries |
| Write-ahead log record | 2 MiB |
| Entries awaiting `Maintain` | 128 MiB; then an append runs it |
| Tile requests in progress | 256, with 64 MiB of responses and 30 s each; one address gets at most half |
| Snapshot downloads in progress | 3, with 10 minutes each; one address gets at most 2 |
