# A second restore lost the record that lets hosts drop an epoch link

Found by an independent tester of restores that skip epochs.

**Symptom.** A machine had stored a dropped link, and had not fetched the first record. After a second restore of the same mirror it failed with
`cosignature of r2 is invalid under its key of epoch 2` until its state directory was deleted.

**Cause.** Only the first record replaces that link. The mirror lacked it, and the members served only the records of their data directories.

**Fix.** A member archives each record in its key directory once it is complete, and also serves the archived ones whose link is in its chain.
The second recovery may keep fewer entries than the first, so `FindLoss` reports the record with the smallest tree.

**Cost.** One write to the key directory per recovery, and one verification of at most 32 archived records per epoch.

**Left open then.** If all data directories are lost after the recovered epoch has ended, and before any member has three endorsements, only pending records survive.
The members would have to exchange their endorsements again. That was reviewed and not built: a pending record that is sent to peers is offered for acceptance,
and makes a member vote for its RecordLoss, so reviving a replaced one might revoke kept certificates.
A separate message for archived endorsements would avoid that, but would only shorten the window, since the loss can precede the third endorsement.
Endorsing an archived recovery later is unsafe, because the link may then be that of another recovery, which has kept its entries.

**Tests.** `sim.RecordOfARecoverySurvivesASecondRestore`, `recovery.ArchiveListsOnlyValidRecordsOfTheChain`, `evidence.LossStartsAtTheSmallestRecoveredTree`,
and the expected failure `sim.KnownBugRestoreLosesARecordThatLacksEndorsements`

**Closed** by [recovery links](../../recovery-as-a-link.md). A link is complete, and in the key directory, before anybody votes (`sim.RepeatedRestoresKeepEveryRecovery`). The tests above were deleted with the mechanism.
