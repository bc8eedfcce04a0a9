# The auditor was silent about a mirror from before a recovery

Found by a reading of the code.

**Symptom.** No warning said that a mirror lacked the record of a recovery. Under state version 3 such a mirror does restore the cluster,
but the record then [survives only in the key directories](../recovery/skips-second-restore-disconnects-hosts.md).

**Cause.** The check covered only members, sharings and admins.

**Fix.** The auditor warns about a source with a head of an earlier epoch, if it lacks the latest record that another source serves.

**Cost.** With several sources, one more request to each per pass.

**Test.** `audit.SourceWithoutTheLatestRecoveryIsReported`
