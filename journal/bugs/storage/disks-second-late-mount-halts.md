# After a move to late volumes, the next boot with late volumes halted the cluster

**Found by** an independent tester of the fixes to storage.

**Symptom.** Three replicas had [moved their data](../recovery/restore-volumes-mounted-together.md) to their volumes. At the next boot they started on the mount points, and stayed learners once the volumes were mounted.

**Cause.** The mount point held an old copy with the volume's ID. Only a start without a WAL awaited the directory with the votes.

**Fix.** An absent, damaged or old WAL and a short log now take one path: the replica awaits the directory of its last start, and replaces the WAL, which gives the open directory a new ID. The size marks
decide whether a directory that returns is complete. This also covers a backup that is restored by mistake and then taken back.

Removing the hidden directory's WAL after the move lost: it covers only that case, and not a crash before the removal.

**Cost.** A start on a short log discards the WAL too, whose votes a learner may not use.

**Test.** `sim.VolumesReturnAfterAStartOnOldCopies`.
