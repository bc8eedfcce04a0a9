# A lagging replica fetched a dropped branch and exited

Found by an independent tester of the evicted recovery records. Two abandoned replicas started together after 18 recoveries. One had a dropped key rotation,
and the other a valid prefix. The latter exited on the dropped branch. Without a source for the dropped entries, it did not catch up.

**Cause.** The first recovery skipped an epoch, so the chain keeps that link although the log lacks its boundary. The replica took the boundary as its catch-up goal.
`isSkipped`, which cancels such a goal, read only the latest 16 records.

**Fix.** `isSkipped` also reads the evicted records whose link is in the chain. Nothing changes with at most 16 recoveries.

**Failed attempt.** The first guess was that `addEvictedRecords` skips the record of the replica's current epoch. With that record applied, the replica still exited in 6 of 6 starts.

**Result.** From one copy of the cluster's directories, the replica exited in 3 of 3 starts before the fix, and served in 8 of 8 after it.

**A lead that did not repeat.** Above 32 recoveries a peer sends only one page of evicted records with its reply to a `Hello`, so the dropped entries could arrive before
the record. After 35 recoveries the replica served in 22 of 22 starts.

**Test.** `sim.LaggingMemberIgnoresABoundaryThatAnEvictedRecordSkips`.
