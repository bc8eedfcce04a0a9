# An agent that missed 17 recoveries kept a dropped head

Found by an independent tester of recovery records.

**Symptom.** The agent refused every lookup with `proof does not show the entry`, and did not repeat a lost withdrawal.

**Cause.** A client asked for evicted records only if a reply contradicted its chain. One without a dropped link never applied the first recovery.

**Fix.** `syncRecoveries`, which asks each member once per epoch, fetches all pages. A relay still serves the latest 16 records, now selected by their time.

**Cost.** One more background call per 15 recoveries, for each member and epoch.

**Limits.** The client must reach a member whose key directory has the evicted record.

**Test.** `client.ClientAppliesEvictedRecordsWithoutADroppedLink`
