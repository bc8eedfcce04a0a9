# Tests by promise, failure and attack

Each failure of a similar system, and each attack on the design, became a test. A test is written `package.Name`, without its
`Test` prefix.

## Promises

| [Promise](../docs/trust-model.md#promises) | Tests |
|---|---|
| 1. A certificate is issued only with a quorum-signed head, and keeps its index | `verify.VerifyCertificate`, `verify.VerifyHeadCountsDistinctValidCosigners`, `client.TwoFaultyReplicasNeitherFailNorDuplicateARequest`, `sim.PowerLossDuringEachActivity`, `test.ReceiptsSurviveKillingEveryReplica` |
| 2. Quorum-signed heads are consistent | `pbft.Simulation`, `pbft.HighestPreparedViewWins`, `sim.TwinsCauseNoForkAndLeaveEvidence`, `sim.SlotsBehindABoundaryAreProposedAgain`, `sim.PowerLossRightAfterEachSignatureIsNoRollback`, `sim.RolledBackDataDirectoryRejoins` |
| 3. A lookup is at most 5 s behind, or refused | `verify.VerifyFreshnessNeedsAQuorumThatTheHeadCovers`, `names.AnswersMatchHistory`, `names.DeadlineCountsFromTheNonce`, `names.TwoLiarsCauseNoWrongAnswerOrRefusal`, `sim.AttestationCoversAHeadWhoseQuorumIsUnseen`, `dnsserver.NoAnswerOutlivesTheDeadline` |
| 4. Keys rotate only through the log, and no certificate is missing from it | `issuer.NoShareBeforeTargetIsAvailable`, `sim.ColdRestartAfterEveryCertificateHasExpired`, `sim.ReplicaWithARetiredKeyDoesNotVote`, `sim.RestoreUsesNoDroppedIndexAndRevokesTheLostCertificates`, `liar.ColdRestartTrustsNoOldForgedOrHugeCheckpoint`, `restart.ColdRestartWithTwoLiarsOfferingCheckpoints` |
| 5. Without a quorum, writes are refused and signed data stays readable | `sim.TwoLeadersDieThenTheQuorumIsLost`, `names.StaleReadNeedsOneReplica`, `client.ErrorSaysWhyThereIsNoQuorum`, `test.ReplicasFailOneByOne`, `restart.FourReplicasWaitAndFiveServe` |
| All of them | `test.ChaosRunKeepsEveryPromise`; for 1 to 4 also `sim.RandomHistories` and `liar.EachBehaviourCostsBoundedTimeAndNoWrongAnswer` |

## Failures of similar systems

| System | Failure | Tests |
|---|---|---|
| SmartBFT | sync and view change both deliver a decision | `sim.BatchThatIsBothFetchedAndDecidedExecutesOnce` |
| SmartBFT | a commit races a view change | `pbft.CommitRacesViewChange` |
| SmartBFT | a blocked forward has no timer; a new leader inherits old timers | `sim.LeaderThatStopsReadingIsReplacedOnceUnderABacklog` |
| Fabric | lost view changes halt it; a lone replica stays out | `pbft.LostViewChangeMessagesAreRetransmitted`, `pbft.IsolatedMemberRejoinsIdleCluster` |
| Fabric, Consul, SPIRE | expired certificates block their own renewal | `restart.ColdRestartAfterEveryCertificateHasExpired` |
| Concord-BFT | restart in a view change; related state saved apart | `pbft.CrashAtEveryWrite`, `sim.PowerLossAtEveryWriteOfTheFirstBoot`, `liar.PowerLossAtEveryWriteOfASnapshotInstallation` |
| Concord-BFT | no catch-up in an idle cluster | `sim.RejoinInAnIdleCluster` |
| BFT-SMaRt | counts replies that do not match; a paused replica exhausts memory | `pbft.OnlyMatchingValidVotesCount`, `test.PausedLeaderIsReplacedAndCatchesUp`, `transport.BlockedBulkLaneIsBoundedAndDelaysNoControlMessage` |
| Tendermint | torn WAL | `wal.TruncationAtEveryByte`, `liar.FlippedBitInEveryFileIsRepairedAndNeverServed` |
| CometBFT | one peer sets the sync target; an unverified snapshot field | `liar.SnapshotOfSeveralChunksPassesFaultySources`, `state.SnapshotDetectsEveryFlippedByte`, `logstore.InstallRejectsEveryChangedByte` |
| Simplex | a verification cache keyed on too little | `verify.VerifyHeadRejectsEveryCorruptedByte` |
| Celo | 2f+1 is unsafe unless n = 3f+1 | `quorum.QuorumsOverlapInAnHonestMember` |
| Rekor, ct-woodpecker | a proof's root is not compared; smaller heads go unchecked | `verify.VerifyCertificate`, `verify.CheckConsistencyOfEverySmallPair`, `history.CheckFindsEachViolation` |
| TesseraCT, Sunlight | a retry returns another leaf; wrong empty tree | `client.SubmitReturnsTheOriginalEntry`, `sim.RetryThroughEveryReplicaReturnsTheOriginalEntry`, `logstore.EverySmallSizeMatchesReference` |
| SPIRE | renewals stay in step; no global limit | `renewal.CohortSpreadsOutWithEachRenewal`, `sim.OverloadIsRefusedWithARetryDelay`, `issuer.SignRefusesPastItsLimit` |
| SPIRE | an expired agent cannot renew; lost enrolment reply; stale bundle | `test.AgentRenewsAndOutlastsExpiry`, `state.Enrolment`, `rotation.ReplicaAndAgentSleepThroughEveryRotation` |
| spiffe-helper | a reader sees a partial file or a mismatched pair | `agent.ReadersSeeWholeGenerations` |
| Consul, CoreDNS | empty truncated answers; wrong negative TTL | `dnsserver.Truncation`, `names.LargeServiceIsSampled`, `dnsserver.NoAnswerOutlivesTheDeadline` |
| Consul | an election fails lookups | `sim.TwoLeadersDieThenTheQuorumIsLost` |
| Vault | start-up time grows with the log | `logstore.OpenReadsNoTileFile`, `sim.PruningOverManyCyclesWithPowerLoss` |

## Attacks on the design

| Execution | Tests |
|---|---|
| A liar replays the commit certificate of a slot discarded at an epoch boundary | `pbft.NextEpochDiscardsSlotsAfterBoundary`, `sim.SlotsBehindABoundaryAreProposedAgain` |
| A liar shows restarting replicas their old votes, so that all become learners | `pbft.RollbackEvidence`, `liar.ColdRestartTrustsNoOldForgedOrHugeCheckpoint` |
| Replicas that start late at genesis are taken for wiped | `sim.LateStartAtGenesisIsNotTakenForDataLoss` |
| Shares leak in several epochs | `dkg.SharesOfDifferentSharingsDoNotCombine`, `sim.ScheduledRotationAndResharingKeepTheRootAndOldReceipts` |
| The fifth replica's renewal queues behind service requests | `sim.FifthReplicaRenewsBehindServiceRequests`, `liar.RenewalPassesABacklog`, `liar.RenewalPassesACensoringLeader` |
| A liar inflates a checkpoint's slot in a view change | `pbft.InvalidMessagesAreRejected`, the behaviour `forge-view-changes` |
| A learner restarts, or an earlier rotation commits, and it votes with an old key | `sim.LearnerRestartsDuringItsRecovery`, `sim.LearnerIsNotRestoredByAnEarlierRotation` |
| A leader loses its data with a proposal in flight, and an admin recovery lets it vote again | `sim.RecoveredLeaderDoesNotProposeForASlotAgain` |
| A recovered member is offered a view in which it has voted, by a liar or by members that lag | `verify.SignaturesOfAnotherGenerationDoNotCount`, `sim.RecoveredLeaderDoesNotStartItsViewAgain` |
| Two leaders in a row censor renewals while every other replica has a backlog | `liar.RenewalPassesCensoringLeadersUnderABacklog` |
| A twin acknowledges other shares than the replica holds | `sim.ReplicaWithWrongSharesServesUntilAResharingReplacesThem` |
| A dealer copies an ephemeral key, commits with torsion or deals bad shares | `dkg.CopiedEphemeralKeyRevealsNoOtherDealing`, `dkg.TorsionInCommitmentsDoesNotReachKeys`, `liar.BadDealersAreExcludedAndReplaced` |
| The last dealer makes its own share zero | `sim.ZeroShareStopsNoReplica`, `liars.ZeroShareStopsNoProcess` |
| A member votes, but lacks shares, its WAL or a working disk | `sim.MembersWithoutSharesAddNothingToTheMargin`, `sim.MembersRestoredFromBeforeAResharingObtainShares`, `dataloss.BlockedSyncAndDeletedWALLowerTheMargin` |
| A head has cosignatures by keys of different epochs | `verify.VerifyHeadRejectsKeysOfOtherEpochs` |
| A cosignature has torsion in R | `verify.VerifyHeadRejectsTorsionThatZIP215Accepts`, the behaviour `bad-cosignatures` |
| A registration is replayed after its removal | `state.DelayedRegisterNeverUndoesDeregister`, `test.ReplayedRequestUndoesNothing` |
| A liar refuses a request and submits it later | `client.RejectionNeedsThreeMembers`, the behaviour `false-refusals` |
| A replica returns after every other key has rotated | `sim.ReplicaSleepsThroughEveryOtherRotation` |
| A liar rotates without end, or names one nonce twice | `state.SigningKeyRotation`, `issuer.NonceSignsOnce`, the behaviour `sign-unlogged` |
| Liars reconnect to stay a coordinator's first choice of signers | `sim.SignersThatReconnectInEverySessionAreAvoided`, `issuer.ReconnectingSignerCannotExhaustTheHedgeCredit` |
| A liar fills batches with bad signatures | `liar.InvalidRequestsAreNeverExecuted`, `ordering.InvalidRequestCostsOnlyItsSender` |
| Backups try to have an honest leader replaced | `liar.BurstsOfWasteAreThrottledAndReplaceNoLeader`, `liar.LeaderIsKeptThroughFaultsOfOthers` |
| Liars fill the log with seals, or batches with requests that are slow to refuse | `liar.LeadersThatWasteBatchesAreReplaced`, `liar.BackupsThatForwardWasteAddFewSealsAndReplaceNoLeader` |
| Leaders withhold a slot, stall periodically or delay a new view | `liar.SlowLeadersAreReplacedInBoundedTime` |
| Only a lagging replica knows of the latest quorum | `sim.HeadThatOnlyALaggingReplicaKnowsReachesTheOthers` |
| The fifth voter restarts with an installed snapshot unsaved, and a batch uncommitted | `sim.FifthReplicaRestartsBetweenInstallingAndSavingASnapshot` |
| A leader keeps its window full, and lets one slot be decided per timeout | `pbft.LeaderThatWithholdsAFullWindowDelaysNoSlot` |
| Two liars send two members no proposals or votes | `pbft.StarvedMembersDecideWithoutRetransmission`, the behaviour `starve-minority` |
| A leader dates batches in a sawtooth to advance log age | `liar.LeaderCannotAdvanceLogAgeBeyondRealTime` |
| Power fails when a minority has executed an epoch boundary | `sim.BoundaryThatAMinorityExecutedIsDecidedAfterAPowerLoss` |
