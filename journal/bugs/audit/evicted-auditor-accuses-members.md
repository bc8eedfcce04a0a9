# After 17 recoveries, an approved loss was reported as a fork

Found by an independent tester of recovery records.

**Symptom.** The auditor wrote `fork` evidence for a head that the first recovery had dropped, and `evidence verify` named correct members as faulty.

**Cause.** `logclient.callGetRecoveries` never set `EndEpoch`, and `FetchRecoveries` reported the latest 16 records as complete.

**Fix.** It fetches all pages from each member. A member counts towards `IsComplete` only if no page has failed.

**Cost.** One more call to each member per 15 recoveries.

**Second fix.** An audit that reached only mirrors, log listeners or members with a later key directory still reported a fork. Listeners and mirrors now serve `recoveries.evicted`,
a separate file since earlier releases cannot decode more than 16 records. The members [exchange those records](../recovery/evicted-replica-keeps-dropped-branch.md).

**Tests.** `logclient.FetchRecoveriesIncludesEvictedRecords`, `audit.MirrorKeepsTheEvictedRecordOfALoss`
