# How stored tiles are verified, and what a proof costs

**Problem.** Over 120 million entries a warm proof should take at most 50 µs at p50, a cold one 2 ms
at p99, and no damaged byte may be served. The earlier study measured 121–220 µs with x/mod's tile
reader. A tile holds only its 256 bottom hashes, so each tile on the path costs 255 SHA-256 calls.

| Option | Result |
|---|---|
| Hash each whole tile on read | 105 µs p50 at 12 million entries (a one-line patch of the final code) |
| Store the 16 roots of height 4 with each tile; hash only the path, 30 calls a tile | 25–27 µs at 12 million, 32–35 µs at 120 million. Costs 2 bytes per entry. **Chosen.** |
| Cache all of level 1, expanded | Not built: 30 MB at 120 million and growing, and cold after each restart |
| Store every interior node | Not built: 64 bytes per entry puts a certificate near 400 bytes, over the 350 budget |
| Store no leaf hashes while the bodies exist | Not built: each proof would decompress and hash a bundle; a scrub does that in about 300 µs |

**CRC or Merkle path.** My first plan was a CRC per tile, with Merkle checks only for data from
peers. But a proof already computes 22 of the 30 hashes that verify its path, so the Merkle check is
nearly free. It also finds what a CRC passes: a stale tile, a misdirected write, a tile from another
log. Then a hole, a torn write and a flipped bit are all "does not hash to its parent", and the tile
files need no write ordering, no checksums and no recovery code. The price: a damaged upper tile
blocks reads below it until a peer supplies it.

**Allocation.** The first version allocated 16 KiB per loaded tile. A `sync.Pool`, alone, in three
alternating runs at 1 million entries: p50 23.9/25.2/23.4 → 22.5/20.5/20.5 µs, and p99
184/217/194 → 69/62/62 µs.

**Recent proofs** come from an immutable window of the last 65,536 entries' expanded tiles, behind
an atomic pointer: 4.3 µs on the idle machine, 5–7 µs under load.

**Not shown: the cold target.** The idle machine gave a cold p99 of 0.46 ms at 1 million entries. By
the time the large log was built, the load average was 19–122 and the p99 was 2.8–11 ms at 120
million. I added a bare 8 KiB read to the tool as a baseline, and its own p99 was 2.1–3.8 ms in those
runs. Measure again on a quiet machine. If it still misses, read the path's two or three tiles in
parallel: their offsets are known up front.
