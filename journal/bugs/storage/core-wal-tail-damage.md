# Damage to the last block of the WAL silently dropped votes

**Found by** an independent tester of the core.

**Symptom.** After a clean stop, the last used block of a WAL was zeroed. The replica lost two slots of votes, logged nothing, and voted with the same key.

**Cause.** An invalid frame counts as a torn write unless a valid frame header follows it. The end marker was meant to be that header, but it
lies in the same block as the last frames. The log's journals have the same format.

**Fix.** The [size marks](core-restored-data-forks-log.md) in the key directory. A WAL that is shorter than its mark counts as corrupt, and a journal that
has lost its end makes the log shorter than its mark. A compaction shortens the WAL, so the mark also holds the file's salt, and applies only to that file.

A second marker in a later block of the file lost: it would miss a truncated file or several damaged blocks, and would be a second mechanism for one question.

**Cost.** That of the size marks.

**Test.** `sim.StartDetectsARollbackOfOneBatch`, cases `zeroed end of the WAL`, `old WAL` and `old log`.
