# A stalled recovery blocked its replacement

**Found by** an independent tester of signed losses.

**Symptom.** A survivor failed during a recovery, and the abandoned members returned. Six members ran, and every new recovery was refused with `claimed only by r6,r7`.

**Cause.** The participants never fetched from an abandoned member, and the command signs only a head that more than f members hold.

**Fix.** If a recovery that truncates nothing has executed no batch after 10 s, its members fetch from the abandoned ones too. Signing a head that only those hold lost, since both may lie.

**Cost.** An abandoned liar can then feed a part of its branch to a stalled member, as it could before the recovery. `--accept-loss` undoes that.
The members fetch no boundary of an epoch this way, since the learners would vote in the next epoch without a recovery. Returned entries that end an epoch therefore still
block the replacement, until the learners are emptied again. That stayed open (`sim.KnownBugStalledRecoveryFetchesNoReturnedEpoch`).

**Reverted attempt.** In 5e3062a a member fetched the boundary and deleted the recovery before it endorsed the link, and a learner took a new mark.
Each member decided that alone, and an independent tester made them disagree in both directions:

- Survivors that had executed the boundary, and lacked only its head, kept the recovery while learners cancelled it. Seven running members had no quorum, although this case completes without the change.
  The tester suspected, and did not show, that three such survivors would get kept certificates revoked.
- A survivor that was down during the cancellation kept the recovery, ignored the returned link, and never left its epoch.

It also did not help if every returning member had rotated its key, since no participant accepted their connections. A fix needs the members to agree on the cancellation.

**Test.** `sim.ReplacementOfAStalledRecoveryKeepsTheReturnedCertificates`.

**Closed** by [recovery links](../../recovery-as-a-link.md). A higher generation replaces a stalled one (`sim.ReturnedEntriesReplaceAnIncompleteLoss`). The tests above were deleted with the mechanism.
