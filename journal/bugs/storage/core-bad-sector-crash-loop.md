# One unreadable block of a tile file stopped every start

**Found by** an independent tester of the core.

**Symptom.** With a checksum error in one btrfs block of `hashes-0` or of a segment, the replica fetched the tile, failed to write it, and exited. It did so after every start.

**Cause.** Tiles and slots are not aligned to blocks. The kernel reads a block before it writes part of it, so the repair failed with the same EIO.

**Fix.** If such a write fails with EIO and its first or last block is unreadable, that block is overwritten whole with zeros, and the write is repeated. The neighbours in
the block were lost already; a read or the scrub finds them. Any other failed write is still fatal. Copying the file lost, since `hashes-0` has gigabytes.

**Cost.** None until a write fails.

**Test.** `logstore.ScrubRepairsDamageOnTheDevice`, case `unreadable block`.
