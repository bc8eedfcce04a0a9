# Replicas signed while they could not write their size marks

**Found by** an independent tester of the fixes to storage.

**Symptom.** A certificate was issued while the key directories were read-only. After a restore of the data directories, all seven voted from the old copies and forked the log.

**Cause.** A failed write of a [size mark](core-restored-data-forks-log.md) only lowered the margin. The reasoning was that the earlier mark is still true, but it no longer covered what the replica signed.

**Fix.** The mark is the last step of an append, and its failure is that of the append: the replica exits, or serves only reads on a full disk. A start writes both marks before it signs for what is stored.

**Failed attempt.** Stopping at the first failed overwrite broke `sim.UnwritableKeyDirectoryLowersTheMargin`, whose one transient fault hits a mark. The replica now replaces the file durably
after a failed overwrite, reports the fault, and stops only if the mark is not stored.

**Cost.** A replica with a read-only key directory no longer votes.

**Test.** `sim.ReplicaStopsWhileASizeMarkIsUnwritable`.
