# The simulator's tests of the admin recovery

## Problem

About 4,400 lines of tests built recovery calls by hand, and most reset the checker or switched it off for a replica, because it knew only one log.
The random histories used a copy of the command's logic, which could not show a bug of the command. None of them compiled against [the link](recovery-as-a-link.md).

## Options

| Option | Result |
|---|---|
| Port each test | Rejected. Dates, endorsements, reports, skips and survivors' votes no longer exist, and dozens of tests would have become the same one. |
| Keep one canonical log, and let a signed plan excuse one divergence | Rejected. It needs the resets, and cannot follow two competing generations. |
| One log per generation, the command's planner, and one table-driven test per kind of situation | Chosen. |

No test touches the checker now. It requires an approved plan for each generation, that the plan covers every head of an earlier one and undoes no committed
control record, and that a member keeps its promise. `requireRecovered` ends each test with a new certificate, the CRL, the dropped requests and a replay of the log.

## What they found

- After eight restores from one mirror, the planner offered the same eight links again and never the ninth. `TestRepeatedRestoresKeepEveryRecovery`.
- A kept tree that ends with a boundary without a link stopped every member. `TestRecoveryKeepsARotationWhoseLinkIsWithheld`.
- A deadlock that [the model](recovery-model.md) had predicted.

My first checker reported each cosignature of a promised member. One for a tree that it had executed before the promise is harmless, and members do repeat those.

## Random histories

`sweep -recovery` ran 4,707 seeds without a failure, of a goal of 10,000; a seed takes 3 to 4 s of one core. Seeds 1 to 24, 100 to 424 and 10,000 to 12,909 ran before
incarnations were merged, and 30,000 to 30,725 and 40,000 to 40,321 after that. Only 900,001 to 900,400 ran with the plan's other members. The histories did not find the planner's bug or the deadlock above, which need longer or more exact sequences.

## Replaced tests

Names omit `Test`. Tests that kept their name are not listed.

| Earlier tests | Replacement |
|---|---|
| `KnownBugDroppedHeadThatIsDatedAfterTheRecoveryStallsIt`, `KnownBugBackdatedLinksKeepAnEmptyReplicaOnADroppedLink`, `PendingRecoveryIgnoresADroppedLinkThatIsDatedAfterIt`, `DroppedHeadThatIsDatedAfterTheRecoveryIsNoEvidence`, `DroppedHeadDoesNotStallARecoveryThatFollowsThePeakSealTime`, `AbandonedMemberFollowsLinksThatAreDatedBeforeTheRecovery` | `DroppedBranchDisturbsNobody`, postdated and backdated |
| `DroppedHeadDoesNotStopAnEmptyReplica`, `DroppedLinksDoNotStopAnEmptyReplica`, `EmptyReplicaReplacesADroppedLinkAndRejoins`, `EmptyReplicaReplacesADroppedLinkBeforeValidOnes`, `EpochAfterARecoveryIgnoresAHeadOfTheDroppedEpoch`, `KeysOfADroppedBranchAndTwoLiarsFormNoQuorum`, `HeadAboveTheLostSizeDoesNotStallARecovery`, `ReplicaOnADroppedBranchStopsWithTheCause`, `ReplicaOnADroppedBranchStopsIfTheLinksPrecedeTheRecord` | `DroppedBranchDisturbsNobody` |
| `KnownBugStalledRecoveryFetchesNoReturnedEpoch`, `RecoveryIsRefusedOnceItsLostEntriesHaveReturned`, `ReplacementOfAStalledRecoveryKeepsTheReturnedCertificates`, `ReturnedCertificatesStayValidIfMembersRestartBeforeTheReplacement`, `LearnersQueueNoRecordLossWhileASurvivorIsAbsent`, `QueuedRecordLossRevokesNothingAfterAReplacement` | `ReturnedEntriesReplaceAnIncompleteLoss`, `HigherGenerationReplacesAWithheldLink` |
| `KnownBugRestoreLosesARecordThatLacksEndorsements`, `RecordOfARecoverySurvivesASecondRestore`, `ReplicasServeAnEvictedRecoveryRecord`, `MemberReceivesAnEvictedRecordAndStopsOnItsDroppedBranch`, `LaggingMemberIgnoresABoundaryThatAnEvictedRecordSkips`, `RecordedLossRefillsTheQuotaOfKeyRotations` | `RepeatedRestoresKeepEveryRecovery` |
| `KnownBugVersion2RecoveryTrustsARetiredRoot`, `KnownBugMembersServeARetiredRootUntilTheThirdReport`, `RecoveryRepeatsADroppedRetirement`, `RaisedStateVersionRepeatsNoRetirementOfARootInUse` | `RecoveryKeepsTheRetirementOfARoot` |
| `KnownBugEntryReplicaWithoutAMarkReusesAMemberID`, `AdditionWaitsForTheReportsOfLostMemberIDs`, `WaitForTheReportsOfLostMemberIDsTimesOut`, `RecoveryWithoutASkipReusesNoMemberID`, `RestoreFromBeforeARevertedAdditionReusesNoMemberID` | `RestoreReusesNoMemberID` |
| `HeadThatIsRevealedAfterALosslessRecoveryDoesNotStallIt`, which accepted a silent fork | `LiarsThatDenyTheirEntriesCauseNoSilentFork` |
| `RecoveryToBeforeAResharingIsRefused`, `RestoreFromBeforeAShareRefreshKeepsTheCAKey`, `RecoveryWithoutSharesErasesNoSigningKey`, `RestoreFromBeforeEveryKeyRotationSkipsTheLostEpochs`, `RestoreFromBeforeAddressChangesUsesTheStoredAddresses`, `RestoreUsesStoredAddressesThatOtherMembersHadInTheLog`, `EmptyMembersUseTheStoredAddressesAfterARestore` | `RestoreKeepsTheControlRecord` |
| `RetiredAdminsCannotRecoverAnEmptyLearner`, `RetiredAdminsCannotRecoverAnEmptyLearnerBesideTwoSurvivors`, `AdminsRetiredBeforeAnUpgradeCannotRecoverAnEmptyLearner` | `RetiredAdminsCannotRecover` |
| `InvalidSkipOfEpochsIsRefused`, `RecoveryWithoutTermsIsRefused`, `RecoveryWithMoreDuplicateApprovalsThanARecordHoldsIsRefused` | `ThreeLostDataDirectoriesNeedTheAdmins` |
| `UpgradeRecordsALossWhoseSignersWereReplaced`, `UpgradeRightAfterALossKeepsTheMembersVoting` | `RestoreUsesNoDroppedIndexAndRevokesTheLostCertificates`, for each state version |
| `LostCertificateStaysRevokedForTheLifetimeOfTheDroppedBranch` | `LostCertificateStaysRevokedUntilItExpires` |
| `BackupOfADroppedBranchSkipsNoEpoch`, `DroppedBackupIsRefusedAfterARestoreWithoutItsRecord` | `BackupOfADroppedBranchIsNotKept` |
| `LossOfCommittedIndexesIsRefusedWithoutItsLearners`, `MembersThatHoldTheLatestEpochSkipNothing` | `SignedLossIsRefusedOnceAVolumeHasReturned`, `LaggingSurvivorsCatchUpFromTwoHolders` |
| `RecoveryKeepsBatchesThatOnlyLogsHold`, `MemberFetchesABatchThatWasCarriedOverATruncation` | `RecoveryKeepsBatchesThatOnlyThreeLogsHold` |
| `RecoveryKeepsABatchThatNoWALHolds`, `RecoveryKeepsManyBatchesOfOneHolder`, `RecoveryWaitsForTheHolderOfABatchUntilItIsAbandoned`, `FaultyLeaderCannotReplaceABatchThatNoWALHolds`, `ViewChangeCannotReplaceABatchThatNoWALHolds`, `OnlyHolderOfABatchStopsAfterARecovery`, `CertificateThatOnlyTheLeaderHoldsIsRevokedByASignedLoss` | `BatchOfOneMemberIsNoLoss`, `BatchOfOneOfFiveParticipantsNeedsASignedLoss`. The behaviour has changed: an unproven batch is dropped, with a signed loss if it may be confirmed. |
| `OfferedHeadCommitsEntriesWhoseHeadWasNotSaved`, `RecoveryKeepsAHeadThatASurvivorCommitsLate` | `RecoveryKeepsEntriesWhoseHeadNoMemberHasSaved` |
| `RecoveryKeepsAResharingThatOnlyLearnersHold`, `TruncationKeepsTheActivationOfASharing` | `RecoveryJustAfterAResharing` |
| `TruncationKeepsTheRotationOfAParticipant`, `SecondRecoveryAfterOnlyLearnersAcceptATruncation` | `RecoveryKeepsARotationWhoseLinkIsWithheld` |
| `LiarThatAnnouncesALostSizeDoesNotStallARecovery`, `LiarThatOffersALostSnapshotDoesNotStallARecovery`, `LiarThatSendsOnlyALostSnapshotErasesNoEntryOfASurvivor`, `LiarThatSendsPartOfALongLostBranchDoesNotStallARecovery`, `RecoveryUndoesASnapshotFromALiar`, `RecoveryUndoesBatchesFromALiar`, `SecondRecoveryAfterADroppedChangeOfAdmins`, `SecondRecoveryAfterALearnerLosesALiarsSnapshot`, `SecondRecoveryAfterALiarRevealsItsBranch` | `LiarThatSuppliesPartOfALostBranchDoesNotStallARecovery` |
| `LaterRecoveryAbandonsASurvivor`, `SurvivorThatWithholdsItsViewChangeIsNamed`, `SurvivorsThatVoteWithoutCosigningDoNotStallARecovery` | `TwoLiarsCannotBlockALosslessRecovery`, `SignersThatStopVotingDoNotStallTheNewEpoch` |
| `OldRecoveryTruncatesNoLogThatHasContinued`, `OldRecoveryRequiresNoSurvivorInALogThatHasContinued`, `RecoveryWithoutLearnersSupersedesAnUnusedOne` | `UnusedRecoveryDoesNotStopTheCluster` |
| `PendingSkipIsReplacedByARecoveryForTheEpochOfItsHead`, `PendingSkipIsReplacedAlthoughAParticipantHasALaterLink` | `SecondRecoveryReplacesOneWithoutAHead`, `MemberSignsOnePlanPerGeneration` |
| `TruncatedMemberWithVotesOfALaterEpochRejoins`, `TruncationUndoesAnEpochInWhichSurvivorsHaveVoted`, `MemberThatMissesATruncationRejoins` | `SignerThatMissesTheLinkTruncatesWhenItReturns` |
| `AbandonedMembersAreReplacedAfterARecoveryDropsCeremonies`, `DroppedMembershipChangeCanBeRepeated` | `MembersAreReplacedAfterARecoveryDropsCeremonies` |
| `AbandonedMembersRejoinAcrossSkippedEpochs` | `AbandonedMembersRejoinAcrossLostEpochs` |
| `LearnerResumesAfterItsPeersHaveRestoredTheSharing` | `LateMemberResumesWithTheRecoveredSharing` |
| `RecoveryToAnEarlierEpochRepeatsNoView` | `RecoveryAcrossViewsAndEpochsRepeatsNoVote` |
| `RefusalOfARecoveryNamesTheMembersThatHaveNotReplied` | `PlannerNamesTheMembersThatHaveNotReplied` |
| `RequiredRotationsCompleteARecoveryBeyondTheQuota` | `ConsecutiveRecoveriesExhaustNoQuota` |

The four holes of the first design are `CosignerOfABoundaryProtectsTheNextEpoch`, `BatchThatOnlyLiarsReportIsNotKept`,
`MembersWithoutARecordedSizeSignOnlyALoss` and `ResharingEndsNoEpoch`. `LossThatNoCRLCanListReplacesTheRoot` covers a long loss.

## The scripts of earlier findings

Sixteen scripts outside the repository each showed one bug of a restore on real processes. Thirteen hold, one of them after it was made to wait for the agent's receipt file. Three cannot run their steps:
one repeats a `member add` that a recovery now keeps, and two use an agent of ef92d7e or a token of state version 1, which are refused with the cause.

## Open

- 5,300 more seeds, for the goal of 10,000: `go run ./internal/testing/sim/sweep -recovery -first 910001 -count 5300`.
- The random histories seldom have overlapping plans with different members. `recoverymembers_test.go` and the model cover those.
