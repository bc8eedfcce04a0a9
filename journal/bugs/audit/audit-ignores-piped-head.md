# `audit --head` ignores a receipt from a pipe

**Found by** an independent tester of the operator's tools.

**How it showed.** With the receipt of a lost certificate as `--head <(cat FILE)`, the audit prints a warning and `verified`, and exits with 0. With
`--head FILE` it reports the loss and exits with 6.

**Cause.** `checkAuditSettings` in internal/cli/audit.go reads the pipe to its end. `readHeadFiles` then finds it empty, and skips it like any file of
a directory that is no head.

**Fix.** The command keeps what it has read from a path that is not a regular file, and each pass compares that. A named file that holds no head at a
later pass makes the pass incomplete, like a missing one. A FIFO inside a directory is still not opened, and now causes a warning.

**Rejected.** Refusing pipes would fail commands that 17dd522 accepts.

**Tests.** `TestAuditorFollowsTheCluster`, `TestNamedHeadFileWithoutCheckpointMakesThePassIncomplete`, `TestHeadDirectoryIsReadWithItsLinksAndSubdirectories`.
