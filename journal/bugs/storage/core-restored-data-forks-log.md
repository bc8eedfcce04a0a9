# Data directories restored from a backup forked the log

**Found by** an independent tester of the core.

**Symptom.** All seven data directories were restored from a backup that lacked one certificate. The cluster served again, reported
a margin of 2, and gave another certificate the same index.

**Cause.** A replica noticed a rollback only if a peer held one of its later signatures, and here no peer did. `data-mark` in the key directory
had a recent log size, but it was compared only for a late volume, and was then overwritten with the smaller size.

**Fix.** The key directory has two new files, `log-size` and `wal-size`. The job that appends overwrites one of them after its own sync and before
anything is signed. Every start compares them with the data directory, and a voter that has less becomes a learner. A signed truncation lowers
`log-size` first, after the check. On the first start of this release, the size in `data-mark` stands in.

| Option | Result |
|---|---|
| Compare the size in `data-mark` at every start, and write it on a clean stop | Rejected: a kill within 10 s of a certificate still forks. A learner also keeps its old size there, so a member that had just recovered from a signed loss would be demoted again. |
| Sync the marks before each vote | Rejected: a second sync for each vote and each append |
| Overwrite without a sync, and sync once a second | **Chosen.** It is exact for a kill, and lags by a second for a power loss. |

**Mistake.** The first version ignored a failed write of a mark. That swallowed the fault of `sim.UnwritableKeyDirectoryLowersTheMargin`. The failure now lowers the margin.
It also kept one copy of each mark, which a power loss could tear, and the check was then omitted. The sync now writes a second copy (`keystore.SyncedSizeMarkSurvivesATornAdvance`).

`liar.PowerLossAtEveryWriteOfASnapshotInstallation` restores one data directory for each attempt. The replica now noticed each of those rollbacks and rotated
its key up to the rate limit, so the test restores `log-size` too.

**Cost.** An open, a write to the page cache and a close for each append to the WAL or the log, and up to two syncs a second. A key directory
whose writes block now delays that member's votes. Three or more restored directories halt the cluster until the admins sign a recovery.

**Tests.** `sim.StartDetectsARollbackOfOneBatch`, `sim.RestoreOfAllDataDirectoriesHaltsTheCluster`.
