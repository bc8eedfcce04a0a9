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
