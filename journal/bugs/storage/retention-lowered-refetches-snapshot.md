# A lowered retention made replicas download one snapshot in a loop

Found by an independent tester of the retention.

**Symptom.** After the retention was lowered to less than half, replicas downloaded and deleted the same snapshot of a peer without a pause.

**Cause.** `listPruningNeeds` asked for any expired snapshot after the replica's own. `Prune` deleted one of the same period at once, so the need recurred.

**Fix.** The requested range starts with the period after that of the replica's newest expired snapshot.

**Cost.** None.

**Test.** `ledger.PruningNeedExcludesThePeriodOfTheExpiredSnapshot`
