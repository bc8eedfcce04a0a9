# An audit of a mirror that lacks a recovery record reported a fork

**Found by.** An independent tester of the log's history.

**How it showed.** After 18 recoveries on seven processes, a mirror's `recoveries.evicted` was deleted or had a changed byte. `audit --skip-members`
wrote `fork` evidence against correct members for a head that the first recovery had dropped. That head was in the audit directory or a `--head` file.
With the members reachable it reported the loss, unless the directory already had that evidence.

**Cause.** `FetchRecoveries` took a missing file as empty and skipped a record that did not verify, so the source counted as having listed its records.

**Fix.** A source with 16 latest records does not count if its evicted ones are missing or do not verify. A contradiction then makes the pass incomplete,
unless three members answer. `log mirror` and `log restore` still accept such a source, since earlier releases lack the file.
`log mirror` then also asks the members, unless it has `--skip-members`.

**Cost.** After 16 recoveries, a true fork is proven from a source of an earlier release only if three members answer.

**Remainder.** That fix left the same accusation if `recoveries` itself was missing or had an invalid record, and for a `log mirror --skip-members` copy of a damaged mirror, which gets a valid but shorter list.
Requiring `recoveries` lost on paper: the mirror of a log without a recovery has no such file, so it could prove no fork.
So did rejecting an invalid latest record, which a source on the other branch of a fork can serve. Nothing signed gives the number of records.

**Final fix.** Every repair had tried to tell a complete list from a source, which cannot be done. From state version 4 on a recovery is a link of the epoch chain, and
a recovered head does not verify without it. For earlier recoveries, only the answers of three members now show that no record exists.
See [auditing-recoveries](../../auditing-recoveries.md).

**Tests.** `TestDamagedEvictedRecordsProveNoFork`, `TestEvictedRecordsExcuseNoLaterFork` and `TestMirrorWithoutItsRecoveriesFileProvesNoFork` in `internal/log/audit`.
