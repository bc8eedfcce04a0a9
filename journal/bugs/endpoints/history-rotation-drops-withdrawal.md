# A rotation of the host key dropped the repetition of a lost withdrawal

**Found by** an independent tester of recorded histories, who called `RotateHostKey` during a recovery with a loss. The release repeats no withdrawal at all.

**Symptom.** A withdrawn endpoint stayed in every lookup until its lease ended. Nothing was logged.

**Cause.** The rotation retired the key that had signed a repetition, and the client took the `unauthorized` refusal as final.
It did the same for the reads and the lookup of an attempt. A withdrawal whose receipt arrived after a rotation did not enter the redo log at all.

**Fix.** After `unauthorized`, the entry stays due if the host key has changed since the attempt began, if a `RotateHostKey` has not returned,
or if one has an unknown outcome and the replicas deny the key. A request counts as the host's by the key in force before it is submitted.

Any other `unauthorized` is still final: a retry for a service that the host has lost would block the later withdrawals.

**Cost.** One backoff, from 500 ms, for each refused attempt.

**Tests.** `client.TestUnauthorizedRepetitionIsRetriedOnlyAfterAHostKeyRotation` and `client.TestWithdrawalIsRecordedIfItsReceiptFollowsAHostKeyRotation`.
