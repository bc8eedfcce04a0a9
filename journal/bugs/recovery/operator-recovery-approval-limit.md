# A recovery could not hold the signatures of both sets of admins

Found by an independent tester of the operator's commands.

**Symptom.** After a restore from before `admin set`, with thresholds that add up to more than 32, `request sign` failed with `length 64 exceeds the maximum of 32`.
The members refused fewer signatures.

**Cause.** Since [the later admins must sign too](recovery-retired-admins.md), a recovery needs up to 64 approvals. Its encoding allowed 32.

**Fix.** A request file and a `Recover` call allow 64. A record and a `RecordLoss` keep the limit of 32, so earlier clients decode them and the log's rules are unchanged.
`checkAdmins` already selects one set for those. It now refuses duplicates beyond 32, which a record could not encode.

**Tests.** `sim.RecoveryTakesTheApprovalsOfTheLargestFormerAndCurrentAdmins`, `sim.RecoveryWithMoreDuplicateApprovalsThanARecordHoldsIsRefused`,
`schema.RecordedRecoveryHoldsTheApprovalsOfOneSetOfAdmins`
