# A stalled recovery blocked its replacement

**Found by** an independent tester of signed losses.

**Symptom.** A survivor failed during a recovery, and the abandoned members returned. Six members ran, and every new recovery was refused with `claimed only by r6,r7`.

**Cause.** The participants never fetched from an abandoned member, and the command signs only a head that more than f members hold.

**Fix.** If a recovery that truncates nothing has executed no batch after 10 s, its members fetch from the abandoned ones too. Signing a head that only those hold lost, since both may lie.

**Cost.** An abandoned liar can then feed a part of its branch to a stalled member, as it could before the recovery. `--accept-loss` undoes that.
The members fetch no boundary of an epoch this way, since the learners would vote in the next epoch without a recovery. Returned entries that end an epoch therefore still
block the replacement, until the learners are emptied again. That is **open** (`sim.KnownBugStalledRecoveryFetchesNoReturnedEpoch`).

**Test.** `sim.ReplacementOfAStalledRecoveryKeepsTheReturnedCertificates`.
