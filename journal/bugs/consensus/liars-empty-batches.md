# A lying leader added about 1,000 empty batches a second to the log

**Found by** an independent tester of lying replicas.

**How it showed.** At 0.5 requests a second the log grew by 750 to 1,040 entries a second, and the liar stayed the leader.

**Cause.** Backups charged a leader only for refused requests. A batch without requests was free, and appends a seal whose hash is never pruned.

**Fix.** Backups charge the leader for each batch that adds only its seal, and complain beyond 4 a second after a burst of 256. That is safe only
because a correct leader [stays below 3 a second](../roots/signing-backup-adds-seals.md), whatever is forwarded to it.

One kind of empty seal cannot be avoided by a correct leader: a request is executable when it is proposed, and an entry in flight then
supersedes it. A faulty host can cause 15 of those for each of its entries. So the leader puts the executable request first, and a backup does
not charge a batch whose first request would have been accepted in one of the last 17 states, has not expired, and was not in those slots. It makes that check only
once half of the burst is used.

**Options that lost.**
- No seal for an empty batch. Heads, checkpoints and recovery all rely on one seal for each slot.
- Excusing every empty seal within 16 slots of a useful one. That is simpler, but leaves a liar 240 seals a second at 15 requests a second.
- Excusing by the request's author. Two faulty hosts that compete for an instance could then have a correct leader replaced.

**Cost.** A replica keeps its last 17 states in memory. A liar can still add 4 seals a second, an eighth of the planned log.

**Tests.** `liar.TestLeadersThatWasteBatchesAreReplaced` (`empty-batches`, `refused-batches`), `liar.TestConflictingRequestsOfAFaultyHostReplaceNoLeader`,
`ordering.TestOnlyANewRequestThatWasExecutableJustifiesAnEmptySeal`, `admission.TestPacedLeaderNeverExceedsItsAllowanceOfSeals`.
The tester's script patched the proposer, so its behaviour moved into the project's liar, and an adapted copy uses that. On real processes the
copy showed 388 entries a second against the replicas of 17dd522, and 1 after the fix, with the leader replaced.
