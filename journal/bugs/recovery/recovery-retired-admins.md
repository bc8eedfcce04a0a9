# Retired admins could sign a recovery for an empty learner

**Found by** a review of the recovery's limits (K12), and then shown in the simulator.

**Symptom.** Five members had lost their data. A liar sent one a recovery to the genesis, signed by admins that had since been
replaced. It accepted, and from then on ignored the log of the two survivors.

**Cause.** A learner checks the approvals against the state that it has fetched. It waited for a later state only if more than f members with
their data announced one, since fewer may be liars.

**Fix.** A member writes each change of the admins to `admins` in its key directory, before it cosigns the batch. A learner whose log ends before that change
also requires the threshold of those admins. A quorum has marked every committed change, so no quorum accepts a recovery without them.
A request file can hold the signatures of both sets. The record keeps only those of the recovered state's admins, which clients and `RecordLoss` verify.

The first version wrote the committed admins at each poll. The test failed, because the members lost their data within that 100 ms.

| Option that lost | Reason |
|---|---|
| Wait for any member that announces a larger head | The recovery can name that member as abandoned, as a real one must for a liar. |
| Try to fetch for some time first | A partition outlasts any timeout. |
| Require only the later admins | The recovered state does not know them, and would refuse the `RecordLoss`. |

**Cost.** A recovery that drops a change of the admins needs both the earlier and the later ones. An upgraded member writes the file at its start.

**Tests.** `sim.RetiredAdminsCannotRecoverAnEmptyLearnerBesideTwoSurvivors`, and `sim.SecondRecoveryAfterADroppedChangeOfAdmins`, in which the later admin now signs too.

**Admins that were retired before the upgrade** gain nothing from it, although a review suspected so. The file does not depend on the state version
(`sim.AdminsRetiredBeforeAnUpgradeCannotRecoverAnEmptyLearner`). A client needs more than f endorsements of a record's admins
(`verify.LegacyRecordWithAdminsThatOnlyTwoMembersEndorseIsRejected`), and their `RecordLoss` as many votes (`state.LossVotesOfAFaultyMemberAreBoundedAndSupersedeNothing`).
Only a member that has lost its data before its first start with this release has no file, and behaves as the previous release did.
