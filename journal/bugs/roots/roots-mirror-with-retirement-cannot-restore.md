# A mirror that had the retirement of a root could not restore the cluster

Found by an independent tester of root rotations. The mirror ended after `root retire` and before the end of the ceremony that erases that root's shares.
Every member refused it with "a resharing after size N has erased the key shares", although all key directories were intact.

**Cause.** A `RestoreSharing` needed the roots of the log's active sharing, including the retired one.

**Fix.** The restored sharing may lack a root that the log has retired. It still cannot add a root or change a key.
The auditor now reports a mirror from before the retirement, as soon as it has replayed that, and no longer one from after it.

**Cost.** A rule of state version 3 changes. No format does.

**Tests.** `state.SharingWithoutARootIsRestoredOnlyAfterItsRetirement`, `audit.SourceIsReportedOnlyIfItPrecedesARetirement`
