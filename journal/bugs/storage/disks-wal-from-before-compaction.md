# A WAL from before the last compaction voted as a current one

**Found by** an independent tester of the fixes to storage.

**Symptom.** A replica whose `wal` alone was restored from before a compaction voted on with the same key.

**Cause.** The [size mark](core-wal-tail-damage.md) applied only to the file with its salt, and salts were random, so an earlier file looked like a later one.

**Fix.** Only the first salt of a WAL is random, and each rewrite adds 1. A file whose salt is below the mark's by less than 2^32 is older. The salt stays secret and the format is unchanged.

Refusing every salt but the mark's and its successor lost: a learner's new WAL is unrelated to the mark until its first vote, and so is a WAL that the previous release has compacted.

**Cost.** One unrelated WAL in 2^32 causes a needless key rotation. A WAL from before a compaction by the previous release is not recognized, unless its log is old too.

**Test.** `sim.StartDetectsAWALFromBeforeItsCompaction`.
