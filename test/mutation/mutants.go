package main

// A mutant is one bug: in file, original becomes replacement. Some test of testPackage that
// matches tests must then fail.
type mutant struct {
	name                        string
	file, original, replacement string
	testPackage, tests          string
}

var mutants = []mutant{
	{
		"quorum of four", "internal/base/quorum/quorum.go",
		"MaxFaulty(memberCount) + 2) / 2", "1) / 2",
		"internal/testing/liar", "EachBehaviour/equivocate/2",
	},
	{
		"quorum of four, against twins", "internal/base/quorum/quorum.go",
		"MaxFaulty(memberCount) + 2) / 2", "1) / 2",
		"internal/testing/sim", "Twins",
	},
	{
		"a relay's word for a rejection", "internal/host/peers/signedrefusal.go",
		"case !signed.IsSignedBy(member, genesis, request):", "case member == nil:",
		"internal/testing/sim", "NoProcessBelievesAForgedRefusal",
	},
	{
		"cosign before decision", "internal/replica/ordering/consensus.go",
		"range ready.Decisions {", "range ready.Accepted {",
		"internal/testing/liar", "EachBehaviour/equivocate",
	},
	{
		"vote before its record is durable", "internal/replica/ordering/consensus.go",
		"c.unwritten, c.unwrittenBytes, c.writing = nil, 0, true", "c.unwritten, c.unwrittenBytes, c.writing = nil, 0, true; if c.core != nil { c.core.MarkDurable(serial); c.requestDrain() }",
		"internal/testing/sim", "RightAfter",
	},
	{
		"no fsync in a WAL", "internal/base/wal/wal.go",
		"if err := l.file.Sync(); err != nil {\n\t\treturn err\n\t}\n\t_, err := l.file.WriteAt(", "_, err := l.file.WriteAt(",
		"internal/testing/sim", "ColdRestart",
	},
	{
		"prepared certificates dropped in a view change", "internal/consensus/pbft/viewchange.go",
		"if s.prepared != nil {", "if false {",
		"internal/consensus/pbft", ".",
	},
	{
		"lowest prepared view wins", "internal/consensus/pbft/newview.go",
		"prepared.View > highest.View", "prepared.View < highest.View",
		"internal/consensus/pbft", ".",
	},
	{
		"one member counts twice in a certificate", "internal/consensus/pbft/ballot.go",
		"return e.Member == endorsement.Member", "return false",
		"internal/testing/liar", "EachBehaviour/forge-view-changes",
	},
	{
		"one complaint ends a view", "internal/consensus/pbft/ballot.go",
		"return c.maxFaulty + 1", "return 1",
		"internal/testing/liar", "EachBehaviour/complain",
	},
	{
		"a withdrawn complaint still counts", "internal/consensus/pbft/status.go",
		"sender.complaint, sender.advanceComplaint = ballot{}, ballot{}\n", "sender.complaintAt = c.clock\n",
		"internal/consensus/pbft", "ComplaintsAtDifferentTimes",
	},
	{
		"the complaint of a dead member still counts", "internal/consensus/pbft/viewchange.go",
		"c.clock-complaintAt < 3*c.config.StatusInterval && ", "",
		"internal/consensus/pbft", "ComplaintsAtDifferentTimes",
	},
	{
		"epoch missing from votes", "internal/consensus/pbft/vote.go",
		"encoded := wire.Marshal(v)", "unbound := *v; unbound.Epoch = 0; encoded := wire.Marshal(&unbound)",
		"internal/consensus/pbft", ".",
	},
	{
		"slots after an epoch boundary are executed", "internal/replica/ordering/executor.go",
		" && batch.epoch == epoch", "",
		"internal/testing/sim", "BehindABoundary",
	},
	{
		"freshness from four attestations", "verify/freshness.go",
		"len(attestations) < membership.Quorum()", "len(attestations) < membership.Quorum()-1",
		"verify", ".",
	},
	{
		"freshness ignores the attested size", "verify/freshness.go",
		"case attestation.Size > size:", "case false:",
		"verify", ".",
	},
	{
		"attestation of the committed size", "internal/replica/node/node.go",
		"return n.executor.GetSize(), n.keys.Signing", "return n.committer.GetSize(), n.keys.Signing",
		"internal/testing/sim", "Attest",
	},
	{
		"resolver answers for 8 s", "internal/names/transition.go",
		"t.startedAt+MaxStaleness-driftMargin", "t.startedAt+MaxStaleness*8/5-driftMargin",
		"internal/names", ".",
	},
	{
		"refreshes share no round", "internal/names/server.go",
		"case pending.isRefresh && !pending.isNewSession:", "case false:",
		"internal/names", "LargeDeltasShareRounds",
	},
	{
		"a saturated server takes further resolvers", "internal/names/load.go",
		"s.getQueueDelay() > maxQueueDelay || ", "",
		"internal/names", "SaturatedServer",
	},
	{
		"a message overtakes those of a later connection", "internal/net/transport/deliveryorder.go",
		"if serial < o.lastSerial {", "if false {",
		"internal/net/transport", "LateMessageOfAnEndedProcess",
	},
	{
		"a learner votes", "internal/replica/node/node.go",
		"n.startup.isComplete() && n.keys.MayVote() &&", "n.startup.isComplete() &&",
		"internal/testing/sim", "EmptyData|ThreeLost",
	},
	{
		"any old vote proves a rollback", "internal/consensus/pbft/evidence.go",
		"vote.Serial > highWaterMark", "vote.Serial > 0",
		"internal/testing/liar", "ColdRestart",
	},
	{
		"a peer's head is adopted unverified", "internal/replica/node/chain.go",
		"err := n.chain.VerifyHead(update.Head)", "err := error(nil)",
		"internal/testing/liar", "ColdRestart",
	},
	{
		"cosignatures are not verified", "internal/replica/commit/committer.go",
		"member != nil && c.verifier.Verify(member.SigningKey, c.buildMessage(pending), next.Signature)", "member != nil",
		"internal/testing/liar", "EachBehaviour/bad-cosignatures",
	},
	{
		"fetched entries are not proven", "internal/log/ledger/ledger.go",
		"err = verify.CheckConsistency(fromTlog(tree), goal, proof)", "_ = verify.CheckConsistency(fromTlog(tree), goal, proof)",
		"internal/testing/liar", "EntriesAndTiles",
	},
	{
		"batch time is not checked", "internal/replica/ordering/consensus.go",
		"skew > maxSkew &&", "skew < 0 &&",
		"internal/replica/ordering", "TestBackupValidatesRequestsProposerAndTime",
	},
	{
		"a share for any log entry", "internal/replica/signing/signer.go",
		"return s.deriveTBS(target.Index, encoded)",
		"if tbs, err := s.deriveTBS(target.Index, encoded); err == nil { return tbs, nil }; return issuer.Content{Bytes: encoded, IsControl: true}, nil",
		"internal/testing/liar", "EachBehaviour/sign-unlogged",
	},
	{
		"sequence numbers are not checked", "internal/state/request.go",
		"if request.Sequence <= last {", "if false {",
		"internal/state", ".",
	},
	{
		"a root activates although an outdated program renews", "internal/state/roots.go",
		"t.postponeActivation(host.Name)", "_ = host",
		"internal/state", "TestOutdatedProgramPostponesTheActivation",
	},
	{
		"the original of a clone adopts it back", "internal/host/reconcile/incarnation.go",
		"r.rank != 0 && current.Rank > r.rank", "false",
		"internal/host/reconcile", "TestOriginalNeverAdoptsItsClone",
	},
	{
		"an adoption revives a removed endpoint", "internal/host/reconcile/incarnation.go",
		"len(undecided) == 0 && r.withdrawals.isEmpty()", "len(undecided) == 0",
		"internal/host/reconcile", "TestRestartSendsOnlyTheDifference",
	},
	{
		"a starting agent releases what it has not declared yet", "internal/host/reconcile/record.go",
		"r.isComplete && !r.isInGracePeriod", "!r.isInGracePeriod",
		"internal/host/reconcile", "TestNothingIsReleasedBeforeTheInstancesAreDeclared",
	},
	{
		"a replica can omit the bundle", "internal/host/revocation/list.go",
		"parsed.Number.Int64() != receipt.Index", "false",
		"internal/host/revocation", "TestPublicationMustBeCompleteAndUnchanged",
	},
	{
		"a revoked certificate is not renewed", "internal/host/renewal/identity.go",
		"held.IsSerialRevoked(s.serial)", "false",
		"internal/testing/sim", "TestRevokedCertificateIsReplacedAlsoIfTheHostWasStopped",
	},
	{
		"a host takes an outdated CRL for current", "internal/host/revocation/tracker.go",
		"t.RankList(current.list) >= index", "current.list != nil",
		"internal/testing/sim", "TestRevokedCertificateIsReplacedAlsoIfTheHostWasStopped",
	},
	{
		"a sharing activates with five acknowledgements", "internal/crypto/dkg/ceremony.go",
		"c.hasAllDealings() && len(c.WaitingFor()) == 0", "c.hasAllDealings() && len(c.acknowledged) >= c.Threshold()",
		"internal/crypto/dkg", ".",
	},
	{
		"a sharing with a zero share cannot sign", "internal/crypto/frost/signers.go",
		"decodeVerificationShare(member.VerificationShare)", "decodePoint(member.VerificationShare)",
		"internal/testing/sim", "ZeroShareStopsNoReplica",
	},
	{
		"wasted requests from a peer are not throttled", "internal/consensus/admission/waste.go",
		"s.throttledUntil = now + throttleDuration", "",
		"internal/testing/liar", "BurstsOfWaste",
	},
	{
		"wasted requests from the leader draw no complaint", "internal/consensus/admission/waste.go",
		"return !m.leaderWaste.AllowN(toTime(now), waste)", "return false",
		"internal/consensus/admission", "PadsItsBatches",
	},
	{
		"invalid requests get a vote", "internal/replica/ordering/verifier.go",
		"return item.Verified.Refusal != nil", "return false",
		"internal/testing/liar", "InvalidRequestsAreNeverExecuted",
	},
	{
		"late decisions draw no complaint", "internal/consensus/leadermonitor/monitor.go",
		"if m.lateness == 1 {", "if false {",
		"internal/testing/liar", "SlowLeadersAreReplaced",
	},
	{
		"a member signs a recovery below its executed size", "internal/replica/recovery/sign.go",
		"case size > plan.GetMaxSize():", "case size < 0:",
		"internal/replica/recovery", "LosslessPlanMustKeep",
	},
	{
		"a member signs a recovery with an earlier control record", "internal/replica/recovery/sign.go",
		"case plan.ControlSize < own.Size &&", "case false &&",
		"internal/replica/recovery", "LossDoesNotUndo",
	},
	{
		"a member votes after it has signed a recovery", "internal/replica/recovery/participant.go",
		"return !p.IsPromised() && p.isApplied", "return p.isApplied",
		"internal/replica/recovery", "SignatureStopsVoting",
	},
	{
		"a promised member releases shares", "internal/replica/signing/signer.go",
		"return !s.IsPromised() && (", "return (",
		"internal/testing/sim", "PromisedMembersRelease",
	},
	{
		"a promise covers only the last plan", "internal/replica/recovery/sign.go",
		"max(promise.MaxSize, record.Promise.MaxSize)", "promise.MaxSize",
		"internal/testing/sim", "PromiseCoversTheLargest",
	},
	{
		"a promise needs no quorum of its members", "internal/replica/recovery/sign.go",
		"return !p.GetChain().RequiresQuorumOf(plan, members)", "return false",
		"internal/testing/sim", "PromiseOfOtherMembers",
	},
	{
		"a promise erases the key that its link replaces", "internal/replica/node/chain.go",
		"n.keys.CompleteRevertibleRotation", "n.keys.CompleteRotation",
		"internal/testing/sim", "ReturnsFromAReplacedLink",
	},
	{
		"a promise allows two plans of one generation", "internal/replica/recovery/sign.go",
		"plan.Generation <= signed", "plan.Generation < signed",
		"internal/testing/sim", "OnePlanPerGeneration",
	},
	{
		"a promise needs no proof of the kept tree", "internal/replica/recovery/sign.go",
		"VerifyTreeProof(proof); err != nil", "VerifyTreeProof(proof); err != nil && false",
		"internal/testing/sim", "BatchThatOnlyLiars",
	},
	{
		"a promise needs no recorded size", "internal/replica/recovery/sign.go",
		"case !plan.AcceptsLoss() && !p.isExecutedSizeKnown():", "case false:",
		"internal/testing/sim", "WithoutARecordedSize",
	},
	{
		"a promise needs only the admins of the plan", "internal/replica/recovery/sign.go",
		"&own.Record.Admins, call.Approvals", "&plan.Control.Admins, call.Approvals",
		"internal/testing/sim", "RetiredAdminsCannotRecover",
	},
	{
		"a recovery needs only a quorum of the ended epoch", "verify/recoverylink.go",
		"range c.ListRecoveryMemberships(&recovery.Plan)", "range c.ListRecoveryMemberships(&recovery.Plan)[:1]",
		"verify", "InvalidRecoveryLinks",
	},
	{
		"a membership activates without the log", "internal/replica/node/activation.go",
		" && !n.awaitsBackfill()", "",
		"internal/testing/sim", "LogIsNotLostWhileItsHoldersAreDown",
	},
	{
		"one refusal starts a snapshot download", "internal/replica/statesync/catchup.go",
		"refusalCount > c.getMaxFaulty()", "refusalCount >= 1",
		"internal/testing/liar", "RefusalsOfLiars",
	},
	{
		"a snapshot must cover the whole log", "internal/log/ledger/ledger.go",
		"min(l.Log.Size(), max(l.unusableSnapshotSize.Load(), l.Log.FindReadableStart())+1)", "l.Log.Size()",
		"internal/testing/sim", "BetweenInstallingAndSaving",
	},
	{
		"backups do not relay proposals", "internal/consensus/pbft/ordering.go",
		"c.relayProposal(s, leader, payload)", "",
		"internal/consensus/pbft", "WithholdsAFullWindow",
	},
	{
		"proposals are prepared out of order", "internal/consensus/pbft/ordering.go",
		" || !c.isNextToPrepare(s)", "",
		"internal/consensus/pbft", "SlotBehindAGapIsNotPrepared",
	},
	{
		"a head is passed on only once it is executed", "internal/replica/node/announce.go",
		"update.Head = n.committer.GetTarget()", "",
		"internal/testing/sim", "OnlyALaggingReplica",
	},
	{
		"a reconnection clears a signer's penalty", "internal/crypto/issuer/peer.go",
		"reconnected && now >= peer.nextPenaltyReset", "reconnected",
		"internal/testing/sim", "ReconnectInEverySession",
	},
	{
		"no vote while an executed boundary is uncommitted", "internal/replica/ordering/consensus.go",
		"Membership().Epoch >= c.GetChain().Epoch() {", "Membership().Epoch == c.GetChain().Epoch() {",
		"internal/testing/sim", "Boundary",
	},
	{
		"a membership activates without the retained log", "internal/replica/renewal/renewer.go",
		" && r.MayAdvanceCeremony()", "",
		"internal/testing/sim", "OperatorHistories/replace",
	},
	{
		"a member without shares counts as healthy", "internal/replica/node/health.go",
		"health.LacksShares.If(", "health.LacksShares.If(false) & health.LacksShares.If(",
		"internal/testing/sim", "MembersWithoutShares",
	},
	{
		"a member without the retained log counts as healthy", "internal/replica/node/health.go",
		"!n.ledger.HoldsRetainedLog()", "false",
		"internal/testing/sim", "OperatorHistories/discard",
	},
	{
		"an audit takes a signed head for the latest", "internal/log/audit/audit.go",
		"compared.unresolvedErr, logEnd.FreshnessErr,", "compared.unresolvedErr,",
		"internal/log/audit", "RandomlyLyingSources",
	},
	{
		"a mirror takes a signed head for the latest", "internal/log/mirror/mirror.go",
		"checkpoints), logEnd.FreshnessErr)", "checkpoints))",
		"internal/log/mirror", "RandomlyLyingSources",
	},
	{
		"an audit skips entries within the retention", "internal/log/audit/gap.go",
		"a.isCatchingUp && age >= retention", "true",
		"internal/log/audit", "ForgedRetention",
	},
	{
		"a fresh reply need not deliver the heartbeat", "internal/names/heartbeats_v4.go",
		"tree.Size > 1 && bits.Len64", "tree.Size > 1 || bits.Len64",
		"internal/names", "ReplyThatOmitsTheHeartbeatIsRejected",
	},
	{
		"f+1 votes mark a host down", "internal/state/liveness_v3.go",
		">= membership.Quorum()", "> membership.MaxFaulty()",
		"internal/state", "MarkingNeedsAQuorumOfCurrentVotes",
	},
	{
		"one vote too few marks an incarnation down", "internal/state/liveness.go",
		"age-SilenceVoteValidity) < quorum", "age-SilenceVoteValidity) < quorum-1",
		"internal/state", "MarkingAnIncarnationNeedsAQuorumOfCurrentVotes",
	},
	{
		"votes mark a later incarnation with the same index", "internal/state/liveness.go",
		" && int64(record.ID) < o.Poll.LogSize", "",
		"internal/state", "MarkingAnIncarnationNeedsAQuorumOfCurrentVotes",
	},
	{
		"a withheld adoption commits after its successor's", "internal/state/incarnation.go",
		"case record.ID != o.Predecessor:", "case false:",
		"internal/state", "AdoptionSucceedsOnceAndOnlyAfterSeeingTheMark",
	},
	{
		"an instance moves while a process of its holder is live", "internal/state/move.go",
		"holder.LiveCount > 0 || ", "",
		"internal/state", "InstanceMovesOnceEveryProcessOfItsHolderIsDown",
	},
	{
		"a relay can steer every direct heartbeat to a liar", "internal/names/heartbeat/sender.go",
		"d.failed = append(d.failed, d.fallbackMembers...)", "",
		"internal/names/heartbeat", "RelaysAndTwoLiarsCannotSilenceAHostWithoutDatagrams",
	},
	{
		"a block of the CRL keeps its expired entries", "internal/state/revocationblocks.go",
		"block.minEndAge < b.age && block.minNotAfter < b.listedTime", "false",
		"internal/state", "ListFollowsRevocationsAndExpiriesInEveryBlock",
	},
	{
		"a withheld row counts from its arrival", "internal/replica/liveness/tracker.go",
		"max(s.heardAt, now-age)", "now",
		"internal/replica/liveness", "WithheldRowCountsFromItsCreation",
	},
	{
		"a late acknowledgement sets the estimate of a member's clock", "internal/names/heartbeat/signer.go",
		"max(round.createdAt, now-MaxAckDelay)", "round.createdAt",
		"internal/names/heartbeat", "ForwarderCannotPostdate",
	},
	{
		"a withheld acknowledgement replaces a newer estimate of a member's clock", "internal/names/heartbeat/signer.go",
		"round.createdAt < state.updatedAt || ", "",
		"internal/names/heartbeat", "LateAcksNeitherPostdate",
	},
	{
		"a late acknowledgement counts", "internal/names/heartbeat/signer.go",
		"now-round.createdAt > round.maxAckDelay || ", "",
		"internal/names/heartbeat", "LateAcknowledgementIsIgnored",
	},
	{
		"a mirror stores a padded partial tile", "internal/log/logclient/tree.go",
		"len(data) != tile.W*tlog.HashSize", "false",
		"internal/log/mirror", "RandomlyLyingSources",
	},
}
