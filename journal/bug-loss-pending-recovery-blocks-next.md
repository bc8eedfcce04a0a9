# A stalled recovery blocked its replacement

**Found by** an independent tester of signed losses.

**Symptom.** A survivor failed during a recovery, and the abandoned members returned. Six members ran, and every new recovery was refused with `claimed only by r6,r7`.

**Cause.** The participants never fetched from an abandoned member, and the command signs only a head that more than f members hold.

**Fix.** If a recovery that truncates nothing has executed no batch after 10 s, its members fetch from the abandoned ones too. Signing a head that only those hold lost, since both may lie.

**Cost.** An abandoned liar can then feed a part of its branch to a stalled member, as it could before the recovery. `--accept-loss` undoes that.

**Returned epochs.** The first fix fetched no boundary, since the learners would then vote in an epoch that no recovery covers. A member now fetches it, and cancels a
recovery that abandons a member before it endorses the link. A learner takes a new mark, so neither the first file nor its former volume lets it vote.
A member that only lagged behind a boundary which was carried over cancels too, and is then like one that has missed the recovery.

**Open.** If every returning member has rotated its key in the lost entries, no participant accepts its connection (`sim.KnownBugStalledRecoveryConnectsToNoRotatedMember`).
The transport would have to trust the keys of links that the recovery gives up. That has not been tried.

**Tests.** `sim.ReplacementOfAStalledRecoveryKeepsTheReturnedCertificates`, `sim.ReplacementOfAStalledRecoveryKeepsAReturnedEpoch`.
