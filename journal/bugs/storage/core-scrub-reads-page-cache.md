# The scrub read the page cache instead of the device

**Found by** an independent tester of the core.

**Symptom.** Five files of a running replica were damaged in its ext4 image. The scrub found none in 45 s, although the replica had good copies in memory. After
a remount, the start failed on `secrets`.

**Cause.** All three scrubs used buffered reads, and each pass kept the pages cached.

**Fix.** `disk.FS` has `OpenUncached`, which uses `O_DIRECT` on Linux and `F_NOCACHE` on macOS. The scrubs of small files, tiles and snapshots use it. Only the scrubbed
tile is read that way, not the parents that verify it. A file system without direct I/O gets buffered reads.

`POSIX_FADV_DONTNEED` lost: it is only advice, skips a folio that the range covers in part, and would evict the tiles that readers use.

**Cost.** Up to 64 tiles and 1 MiB of snapshots a second now come from the device even when they are cached. The macOS code has only been compiled.

**Tests.** `logstore.ScrubRepairsDamageOnTheDevice` and `sim.ScrubFindsDamageBehindThePageCache`, on a simulated disk that now tells the device from its cache.
`disk.UncachedReadsAgreeAtAnyAlignment` covers the real reads. Damage to a real device needs root, so only the tester's script has shown that.
