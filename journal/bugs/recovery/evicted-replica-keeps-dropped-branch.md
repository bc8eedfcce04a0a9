# A replica that missed 17 recoveries stayed on a dropped branch

Found by an independent tester of recovery records.

**Symptom.** An abandoned replica neither exited nor caught up, and served the dropped log.

**Cause.** It needs the record of the first recovery, and received only the latest 16.

**Fix, for a dropped link.** If none of the latest records precedes the replica's epoch, `fetchRecoveries` also asks for the evicted ones up to that epoch. The replica then exits.

**Cost.** One more call per chain fetch of such a replica.

**Failed attempt.** The same change was tried on a replica with dropped entries and no dropped link, which kept running. Its chain extends to the latest epoch,
and its store keeps only the latest 16 records.

**Fix, for dropped entries.** `sendRecords` adds one page of evicted records, in turn: each second to a peer that lags, and every page once a minute to all. The receiver verifies and archives
them, so a new or absent member gets them too. `BranchCheck.isInDoubt` consults them. A cluster with at most 16 recoveries sends no more messages than before.

**A wrong guess** was that this covered every case. A real replica with eight dropped links still kept running: they lead past the epoch of the first of the latest 16 records,
so it asked for no earlier one. `seekFirstContradiction` now fetches earlier pages while the first record contradicts the local chain. That replica then exited.

**An option that lost, on paper.** Evicting records without a loss first only postpones the bug to the 17th loss, and paging by epoch needs the latest records to be contiguous.

**Tests.** `replica.FetchRecoveriesPrependsEvictedRecordsUpToTheOwnEpoch`, `replica.SeekFirstContradictionFindsTheRecordThatDropsTheOwnLinks`, `sim.MemberReceivesAnEvictedRecordAndStopsOnItsDroppedBranch`
