# A lagging replica fetches a dropped branch and exits (open)

Found by an independent tester of the evicted recovery records. Two abandoned replicas started together after 18 recoveries. One had a dropped key rotation,
and the other a valid prefix. The latter exited on the dropped branch.

**Likely cause.** `addEvictedRecords` skips the record of the replica's current epoch, so the dropped link arrives first.

**Test.** `test/knownbugs/evicted-lagging-replica-fetches-dropped-branch.py`.
