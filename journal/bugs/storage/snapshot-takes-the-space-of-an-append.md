# A snapshot that did not fit could stop the replica

**Found by** an independent tester of disk faults, who read the code.

**How it showed.** The manual says that a replica which lacks the space for only a snapshot continues to vote. An append while the partial file filled the disk made it read-only.

**Cause.** Both writes competed for the last blocks.

**Fix.** The snapshot yields them: see [the design](../../full-disk.md#a-snapshot-that-does-not-fit).

**Cost.** One atomic load for each write.

**Test.** `TestOptionalFileYieldsItsSpaceToAConcurrentWrite` in `internal/base/disk`.
