# `log mirror --repair` replaced an intact `snapshot.first` after the retention was shortened

**Found by** an independent tester of mirrors, as an untested lead. A unit test confirmed it.

**Symptom.** The repair succeeded and stored a later snapshot as `snapshot.first`, so the mirror's entries before that one could no longer be audited.

**Cause.** A snapshot that is younger than its own retention is accepted only if a later entry has shortened the retention. A repair searched the sources for that entry.
They had since pruned the entries after the snapshot, and "pruned" counted as a refusal.

**Fix.** That result keeps a first snapshot. The check guards against a source that withholds entries, and an auditor or a restore repeats it on the mirror's own entries.
`snapshot` is still replaced, since a restore needs one that is known to pass. Archiving the file lost: every repair would find the archived copy unusable too, and no auditor reads it.

**Test.** `mirror.RepairKeepsAFirstSnapshotThatAShortenedRetentionJustified`.
