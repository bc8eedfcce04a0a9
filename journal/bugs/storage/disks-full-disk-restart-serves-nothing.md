# On a full disk, a replica served nothing after its second restart

**Found by** an independent tester of disk faults (`disks-full-disk-restart-serves-nothing`).

**How it showed.** After another member's key rotation, each start logged `cannot start until the disk has free space` and closed its listeners.

**Cause.** The start copies a later chain from the key directory to the data directory, and failed with that write. So did the writes for a lost WAL, a recovery and a key rotation.

**Fix.** After a start that lacks space, the next keeps its writes in memory: see [the design](../../full-disk.md#starting).

**Cost.** Such a start may replay the log twice.

**Test.** `TestStartOnAFullDiskNeedsNoWrite` in `test/dataloss`, and `TestOverlayBehavesLikeACopyAndChangesNothing` in `internal/base/disk`.
