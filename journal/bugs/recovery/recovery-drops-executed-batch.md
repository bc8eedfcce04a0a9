# A recovery dropped batches that only one log held

**Found by** a review of the recovery's limits (K9), and then shown in the simulator.

**Symptom.** All WALs were lost, and one member had executed a batch whose head nobody had saved. After a recovery that signed
for no loss, the other six decided that slot otherwise. The holder stopped, and had to be emptied.

**Cause.** A holder prepares no other batch, but a quorum does not need its vote, and nothing told the others about its log.

**Fix.** Members announce their executed slot. Until a batch is dated after the recovery, a backup complains about a leader that
proposes for a slot which it lacks and another participant announces. The views then advance to a holder, whose requests are not timed while it proposes
its batches again, for up to a minute. A recovery with `--accept-loss` waits for no holder.

| Option that lost | Reason |
|---|---|
| The holder sends its batches to the leader | They race with the first proposal, and a liar could send batches for ever without being named. |
| Wait for a holder for one round of leaders | A paused holder would lose its entries without the admins' signatures. |
| Name the holder as a survivor | Its view change has no certificate, so it carries nothing over. |

The first version lost its leader after about 190 batches, since the learners' renewals were overdue.

**Not fixed.** A log with more than 256 uncommitted batches, which only a liar's partial catch-up produces, still stalls a recovery until the admins
abandon it or accept the loss (`sim.SecondRecoveryAfterALiarRevealsItsBranch`). A draft read the older heads from the log. It was discarded, since the
holder would cosign heads whose state it cannot commit, and would check the recovery against uncommitted admins.
This breaks no promise, so it is no known issue: nothing is lost or answered wrongly, status shows the pending recovery, and the
[runbook](../../../docs/runbooks/recovery.md#states) promises only that a later recovery replaces one that a liar stalls. That test checks both.

**Limits.** A batch in at most f logs and no WAL is only its holders' word, so the recovery [waits for the admins](../consensus/leader-replaces-executed-batch.md)
if another member contradicts it. A receipt given to `septet recover` settles that. A member forgets the announcement of a stopped holder when it restarts.

**Cost.** A participant that announces a batch and stops, or lies, blocks the recovery until the admins abandon it, as a survivor already could.
Status names it. Each announcement has 8 more bytes.

**Tests.** `sim.RecoveryKeepsABatchThatNoWALHolds`, `sim.RecoveryKeepsManyBatchesOfOneHolder`,
`sim.RecoveryWaitsForTheHolderOfABatchUntilItIsAbandoned`.
`sim.OnlyHolderOfABatchStopsAfterARecovery` now abandons its holder.
