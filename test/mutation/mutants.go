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
		"quorum of four", "internal/quorum/quorum.go",
		"MaxFaulty(memberCount) + 2) / 2", "1) / 2",
		"internal/liar", "EachBehaviour/equivocate/2",
	},
	{
		"quorum of four, against twins", "internal/quorum/quorum.go",
		"MaxFaulty(memberCount) + 2) / 2", "1) / 2",
		"internal/sim", "Twins",
	},
	{
		"cosign before decision", "internal/node/consensus.go",
		"range ready.Decisions {", "range ready.Accepted {",
		"internal/liar", "EachBehaviour/equivocate",
	},
	{
		"vote before its record is durable", "internal/node/consensus.go",
		"c.unwritten, c.writing = nil, true", "c.unwritten, c.writing = nil, true; if c.core != nil { c.core.MarkDurable(serial); c.requestDrain() }",
		"internal/sim", "RightAfter",
	},
	{
		"no fsync in a WAL", "internal/wal/wal.go",
		"if err := l.file.Sync(); err != nil {\n\t\treturn err\n\t}\n\t_, err := l.file.WriteAt(", "_, err := l.file.WriteAt(",
		"internal/sim", "ColdRestart",
	},
	{
		"prepared certificates dropped in a view change", "internal/pbft/viewchange.go",
		"if s.prepared != nil {", "if false {",
		"internal/pbft", ".",
	},
	{
		"lowest prepared view wins", "internal/pbft/newview.go",
		"prepared.View > highest.View", "prepared.View < highest.View",
		"internal/pbft", ".",
	},
	{
		"one member counts twice in a certificate", "internal/pbft/ballot.go",
		"return e.Member == endorsement.Member", "return false",
		"internal/liar", "EachBehaviour/forge-view-changes",
	},
	{
		"one complaint ends a view", "internal/pbft/ballot.go",
		"return c.maxFaulty + 1", "return 1",
		"internal/liar", "EachBehaviour/complain",
	},
	{
		"a withdrawn complaint still counts", "internal/pbft/status.go",
		"sender.complaint = ballot{}\n", "if status.Complaint == nil { sender.complaintAt = c.clock }\n",
		"internal/pbft", "ComplaintsAtDifferentTimes",
	},
	{
		"the complaint of a dead member still counts", "internal/pbft/viewchange.go",
		"c.clock-p.complaintAt < 3*c.config.StatusInterval && ", "",
		"internal/pbft", "ComplaintsAtDifferentTimes",
	},
	{
		"epoch missing from votes", "internal/pbft/vote.go",
		"encoded := wire.Marshal(v)", "unbound := *v; unbound.Epoch = 0; encoded := wire.Marshal(&unbound)",
		"internal/pbft", ".",
	},
	{
		"slots after an epoch boundary are executed", "internal/node/executor.go",
		" && batch.epoch == e.getView().Membership().Epoch", "",
		"internal/sim", "BehindABoundary",
	},
	{
		"freshness from four attestations", "verify/freshness.go",
		"len(proof.Attestations) < membership.Quorum()", "len(proof.Attestations) < membership.Quorum()-1",
		"verify", ".",
	},
	{
		"freshness ignores the attested size", "verify/freshness.go",
		"case attestation.Size > head.Size:", "case false:",
		"verify", ".",
	},
	{
		"attestation of the committed size", "internal/node/node.go",
		"return n.executor.tree.Size, n.keys.Signing", "return n.committer.getSize(), n.keys.Signing",
		"internal/sim", "Attest",
	},
	{
		"resolver answers for 8 s", "internal/names/view.go",
		"t.startedAt+MaxStaleness-driftMargin", "t.startedAt+MaxStaleness*8/5-driftMargin",
		"internal/names", ".",
	},
	{
		"a learner votes", "internal/node/node.go",
		"n.startup.isComplete() && n.keys.MayVote() &&", "n.startup.isComplete() &&",
		"internal/sim", "EmptyData|ThreeLost",
	},
	{
		"any old vote proves a rollback", "internal/pbft/evidence.go",
		"vote.Serial > highWaterMark", "vote.Serial > 0",
		"internal/liar", "ColdRestart",
	},
	{
		"a peer's head is adopted unverified", "internal/node/chain.go",
		"if err := n.chain.VerifyHead(update.Head); err != nil {", "if err := error(nil); err != nil {",
		"internal/liar", "ColdRestart",
	},
	{
		"cosignatures are not verified", "internal/node/committer.go",
		"c.chain.VerifyCosignature(pending.Tree, &pending.Seal, next)", "error(nil)",
		"internal/liar", "EachBehaviour/bad-cosignatures",
	},
	{
		"fetched entries are not proven", "internal/ledger/ledger.go",
		"err = verify.CheckConsistency(fromTlog(tree), goal, proof)", "_ = verify.CheckConsistency(fromTlog(tree), goal, proof)",
		"internal/liar", "EntriesAndTiles",
	},
	{
		"batch time is not checked", "internal/node/consensus.go",
		"skew > maxSkew {", "skew < 0 {",
		"internal/liar", "EachBehaviour/forge-time",
	},
	{
		"a share for any log entry", "internal/node/signing.go",
		"return s.deriveTBS(target.Index, encoded)",
		"if tbs, control, err := s.deriveTBS(target.Index, encoded); err == nil { return tbs, control, nil }; return encoded, true, nil",
		"internal/liar", "EachBehaviour/sign-unlogged",
	},
	{
		"sequence numbers are not checked", "internal/state/request.go",
		"if request.Sequence <= last {", "if false {",
		"internal/state", ".",
	},
	{
		"a sharing activates with five acknowledgements", "internal/dkg/ceremony.go",
		"c.hasAllDealings() && len(c.WaitingFor()) == 0", "c.hasAllDealings() && len(c.acknowledged) >= c.Threshold()",
		"internal/dkg", ".",
	},
	{
		"wasted requests from a peer are not throttled", "internal/admission/waste.go",
		"s.throttledUntil = now + throttleDuration", "",
		"internal/liar", "BurstsOfWaste",
	},
	{
		"wasted requests from the leader draw no complaint", "internal/admission/waste.go",
		"return !m.leaderWaste.AllowN(toTime(now), waste)", "return false",
		"internal/admission", "PadsItsBatches",
	},
	{
		"invalid requests get a vote", "internal/node/verifier.go",
		"return item.verified.Refusal != nil", "return false",
		"internal/liar", "InvalidRequestsAreNeverExecuted",
	},
	{
		"late decisions draw no complaint", "internal/leadermonitor/monitor.go",
		"if m.lateness == 1 {", "if false {",
		"internal/liar", "SlowLeadersAreReplaced",
	},
	{
		"a recovered member votes in the view of its lost votes", "internal/node/consensus.go",
		"HasLostVotes: c.keys.Learner != nil,", "",
		"internal/sim", "RecoveredLeader",
	},
	{
		"a recovered member ignores its view mark", "internal/node/consensus.go",
		"LastLostView: c.viewMark.GetView(c.epoch),", "",
		"internal/sim", "DoesNotStartItsViewAgain",
	},
	{
		"a view starts without a recovery's survivors", "internal/pbft/survivors.go",
		" || len(required) < min(len(c.survivors), c.quorumSize)", "",
		"internal/sim", "OnlyPausedSurvivorsHold",
	},
	{
		"a membership activates without the log", "internal/node/statesync.go",
		"n.ledger.HoldsRetainedLog() || n.isLogLost()", "true",
		"internal/sim", "ReplacingAllMembersKeepsTheLog",
	},
	{
		"one refusal starts a snapshot download", "internal/node/catchup.go",
		"refusalCount > c.getMaxFaulty()", "refusalCount >= 1",
		"internal/liar", "RefusalsOfLiars",
	},
	{
		"a snapshot must cover the whole log", "internal/ledger/ledger.go",
		"min(l.Log.Size(), max(l.unusableSnapshotSize.Load(), l.Log.FindReadableStart())+1)", "l.Log.Size()",
		"internal/sim", "BetweenInstallingAndSaving",
	},
	{
		"backups do not relay proposals", "internal/pbft/ordering.go",
		"c.relayProposal(s, leader, payload)", "",
		"internal/pbft", "WithholdsAFullWindow",
	},
	{
		"proposals are prepared out of order", "internal/pbft/ordering.go",
		" || !c.isNextToPrepare(s)", "",
		"internal/liar", "AdvanceLogAge",
	},
	{
		"a head is passed on only once it is executed", "internal/node/peers.go",
		"update.Head = t.committer.target", "",
		"internal/sim", "OnlyALaggingReplica",
	},
	{
		"a reconnection clears a signer's penalty", "internal/issuer/peer.go",
		"reconnected && now >= peer.nextPenaltyReset", "reconnected",
		"internal/sim", "ReconnectInEverySession",
	},
	{
		"no vote while an executed boundary is uncommitted", "internal/node/consensus.go",
		"Membership().Epoch >= c.chain.Epoch() {", "Membership().Epoch == c.chain.Epoch() {",
		"internal/sim", "Boundary",
	},
	{
		"a membership activates without the retained log", "internal/node/selfmaintenance.go",
		" && u.mayAdvanceCeremony()", "",
		"internal/sim", "OperatorHistories/replace",
	},
	{
		"a member without shares counts as healthy", "internal/node/health.go",
		"!n.signing.holdsShares", "false",
		"internal/sim", "OperatorHistories/restore",
	},
	{
		"a member without the retained log counts as healthy", "internal/node/health.go",
		"!n.ledger.HoldsRetainedLog()", "false",
		"internal/sim", "OperatorHistories/discard",
	},
	{
		"an audit takes a signed head for the latest", "internal/audit/audit.go",
		"compared.unresolvedErr, survey.FreshnessErr)", "compared.unresolvedErr)",
		"internal/audit", "RandomlyLyingSources",
	},
	{
		"a mirror takes a signed head for the latest", "internal/mirror/mirror.go",
		"checkpoints), survey.FreshnessErr)", "checkpoints))",
		"internal/mirror", "RandomlyLyingSources",
	},
	{
		"an audit skips entries within the retention", "internal/audit/gap.go",
		"a.isCatchingUp && age >= retention", "true",
		"internal/audit", "ForgedRetention",
	},
	{
		"a mirror stores a padded partial tile", "internal/logclient/tree.go",
		"len(data) != tile.W*tlog.HashSize", "false",
		"internal/mirror", "RandomlyLyingSources",
	},
}
