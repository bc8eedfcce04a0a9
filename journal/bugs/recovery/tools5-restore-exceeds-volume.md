# `log restore` copied a mirror's expired entries, so an old mirror did not fit on a replica's disk

**Found by** an independent tester of the operator's tools, with the script `tools5-restore-exceeds-volume`.

**Symptom.** A replica had never used more than 228 MiB, and the restore into 252 MiB failed with "no space left on device".

**Cause.** The restore copied bundles down to the first that its source had pruned, and a mirror never prunes.

**Fix.** It starts at the newest snapshot on offer that is older than the retention at the head. The report assumed that a mirror has no such snapshot,
but replicas serve their replay start, so the mirror's snapshot is one. The first version also compared the local clock, as a replica does. That made
the tests depend on the date, so it compares the times of the two seals.

**Cost.** To find the retention, the restore reads the retained entries and one snapshot twice. The restored replicas no longer serve expired entries.
If the mirror's snapshot is younger than the retention, because that was raised or a lying source has offered a later one, the restore still copies all entries.

**Test.** `mirror.TestRestoreOmitsOnlyTheExpiredEntriesOfAMirror`. The helper `expectRestorable` had required every entry of the mirror in the restored log.
It now reads those from the mirror, and requires exactly the unexpired ones in the restored log.
