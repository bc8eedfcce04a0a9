# After a second restore the members accepted a mirror of a dropped branch

Found by an independent tester of restores that skip epochs. No release had it.

**Symptom.** A mirror was updated while a recovery was pending, and then restored. A third recovery then restored the branch that the first had dropped.

**Causes.**
- The next key rotation overwrote the records in the key directory with those of the restored data directory.
- `Store.HasDropped` read only the latest recovery that covers an epoch. The second kept 78 entries, padding included, so it did not give up the dropped head of size 62.

**Fix.** A `recovery.Archive` merges records into the key directory. `HasDropped` reads each record that no later one has replaced.
A recovery is not replaced by one that resumes in a later epoch, if its own link is dated after it.

**Failed attempt.** Merging the records alone left the second cause. Reading every record is unsound, since a later recovery may keep what a replaced one gave up.

**Tests.** `sim.DroppedBackupIsRefusedAfterARestoreWithoutItsRecord`, `recovery.HasDroppedIgnoresOnlyAReplacedRecovery`
