# A fetched earlier snapshot took a restored replica out of the margin

Found by an independent tester of restores, as a regression of the fix for [a raised retention](../storage/raised-retention-is-ignored.md). No release had it.

**Symptom.** The retention was lowered and raised again. A restored replica fetched a lagging peer's earlier snapshot, and then reported `lacks part of the retained log`.

**Cause.** Only the oldest snapshot was compared with the retention in its own state. The fetched one preceded the lowering, so it had not expired.

**Fix.** The oldest snapshot is a replay start if it or any later intact one qualifies, and `Prune` keeps the one that does.

**Failed attempt.** Without the change to `Prune`, the tester's script still failed: the raised retention puts all snapshots in one period, of which only the first and the newest were kept.

**Cost.** While the oldest snapshot does not qualify, the first chunk of each later one is read once, and one more snapshot is stored.

**Test.** `ledger.FetchedEarlierSnapshotKeepsTheReplayStart`
