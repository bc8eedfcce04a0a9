# A replica that missed 17 recoveries stayed on a dropped branch (partly open)

Found by an independent tester of recovery records.

**Symptom.** An abandoned replica neither exited nor caught up, and served the dropped log.

**Cause.** It needs the record of the first recovery, and received only the latest 16.

**Fix, for a dropped link.** If none of the latest records precedes the replica's epoch, `fetchRecoveries` also asks for the evicted ones up to that epoch. The replica then exits.

**Cost.** One more call per chain fetch of such a replica.

**Still open.** The same change was tried on a replica with dropped entries and no dropped link, which kept running. Its chain extends to the latest epoch,
and its store keeps only the latest 16 records. A replica whose dropped links lead past the epoch of the first of those does not ask either.
A fix must change the records that `BranchCheck.isInDoubt` consults, which was not built.

**Tests.** `replica.FetchRecoveriesPrependsEvictedRecordsUpToTheOwnEpoch`. `test/knownbugs/evicted-replica-keeps-dropped-branch.py` shows the case without a dropped link.
