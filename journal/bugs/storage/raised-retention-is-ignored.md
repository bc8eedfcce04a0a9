# The auditor and the snapshot repair ignored a raised retention

Found by a reading of the code, after [a liar had made members prune](pruning-liar-deletes-retained-entries.md).

**Symptoms.** The admins raised the retention before some entries had expired. Once the earlier retention had passed:
- A new auditor passed although its only source called those entries pruned.
- A replica whose oldest snapshot followed them did not ask for an earlier one.

**Cause.** `CheckRetention` and `isReplayStart` accept the retention in the snapshot's own state.

**Fix.** The audit is incomplete until, at some replayed seal, the snapshot is older than the retention then in force, or until `--accept-gap`.
The replica keeps asking its peers for an earlier snapshot.

**Options that lost, on paper.**
- The same check in `CheckRetention` would download a retention's entries for each snapshot that a mirror stores, and could refuse the only backup.
  So `log mirror` and `log restore` still accept such a source, and an audit of the mirror reports it.
- If such a snapshot were no replay start, a cluster without an earlier one would have no margin for the whole raised retention.

**Tests.** `audit.PruningMustRespectARetentionThatWasRaisedBeforeExpiry`, `ledger.LedgerNeedsAnEarlierSnapshotAfterTheRetentionIsRaised`
