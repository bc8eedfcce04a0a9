package liar

import (
	"maps"
	"math"
	"slices"

	"github.com/lomafreight/septet/internal/net/protocol"
	"github.com/lomafreight/septet/internal/replica/peermsg"
	"github.com/lomafreight/septet/internal/state"
	"github.com/lomafreight/septet/schema"
)

// recoveryBehaviours lie only during an admin recovery.
var recoveryBehaviours = map[string]*behaviour{
	"deny-entries": {
		summary: "once a recovery is planned, deny the log and its heads, and sign every plan",
		onCall:  (*Session).signEveryPlan, onReply: (*Session).denyEntries, onSend: (*Liar).withholdLog,
	},
	"offer-only-snapshots": {
		summary: "serve a snapshot and no entries, and claim a complete log that ends with the last epoch",
		onCall:  (*Session).signEveryPlan, onReply: forFrame((*Session).understateLog), onSend: (*Liar).withholdEntries,
	},
	"sign-any-recovery": {summary: "sign every recovery plan, and go on voting", onCall: (*Session).signEveryPlan},
	"refuse-recovery":   {summary: "refuse recovery plans, or sign them invalidly", onCall: forFrame((*Session).corruptPlanSignature)},
	"forge-recovery-status": {
		summary: "report false sizes, generations, trees and control records, and sign every plan",
		onCall:  (*Session).signEveryPlan, onReply: forFrame((*Session).forgeRecoveryStatus),
	},
}

// ListRecoveryBehaviours returns the names of the behaviours that ListBehaviours omits because they need a recovery, sorted.
func ListRecoveryBehaviours() []string { return slices.Sorted(maps.Keys(recoveryBehaviours)) }

func (s *Session) signPlan(plan *schema.RecoveryPlan) *protocol.RecoverySignature {
	l := s.liar
	return &protocol.RecoverySignature{Cosignature: schema.Cosignature{Member: l.directory.Self, Signature: schema.Sign(l.getKey(), plan.SignatureMessage(l.genesis))}}
}

// signEveryPlan bypasses the node, which so makes no promise.
func (s *Session) signEveryPlan(f *frame) bool {
	request, isRequest := f.Message.(*protocol.SignRecovery)
	if isRequest {
		s.send(protocol.Frame{CallID: f.CallID, Message: s.signPlan(&request.Plan)})
	}
	return isRequest && f.drop()
}

func (s *Session) corruptPlanSignature(f *frame, request *protocol.SignRecovery) bool {
	signature := s.signPlan(&request.Plan)
	var reply protocol.Message = signature
	s.liar.runOneOf(
		func() { s.liar.flipBit(signature.Signature[:]) },
		func() { signature.Member++ },
		func() {
			reply = &protocol.Refused{Refusal: schema.Refusal{Code: schema.Unauthorized, Reason: "false refusal"}}
		},
		func() {
			reply = &protocol.Refused{Refusal: schema.Refusal{Code: schema.Unavailable, Reason: "false refusal"}}
		},
	)
	s.send(protocol.Frame{CallID: f.CallID, Message: reply})
	return f.drop()
}

// isHalted reports whether the cluster lacks a quorum of voters.
func (l *Liar) isHalted() bool { return l.Node.Status().Margin < 0 }

func (s *Session) denyEntries(f *frame) bool {
	switch reply := f.Message.(type) {
	case *protocol.ChainReply:
		if !s.liar.isHalted() {
			return false
		}
		reply.Head = nil
	case *protocol.RecoveryStatus:
		// The log size stays, so that the planner counts on this member's signature.
		reply.ExecutedSize, reply.IsExecutedSizeKnown, reply.LacksTiles, reply.Head, reply.AwaitedHead = 0, true, true, nil, nil
		reply.Report = schema.ExecutionReport{}
	default:
		return false
	}
	return true
}

func (l *Liar) withholdLog(p *packet) bool {
	switch p.message.(type) {
	case *peermsg.Entries, *peermsg.SnapshotPart, *peermsg.Tiles, *peermsg.HeadUpdate, *peermsg.Cosign:
		return l.isHalted() && p.drop()
	}
	if reply, isReply := p.message.(*peermsg.HelloReply); isReply && l.isHalted() {
		reply.Head = nil
		return true
	}
	return false
}

func (l *Liar) withholdEntries(p *packet) bool {
	switch message := p.message.(type) {
	case *peermsg.Entries:
		l.send(p.peer, &peermsg.Entries{FetchEntries: message.FetchEntries})
		return p.drop()
	case *peermsg.Tiles:
		return p.drop()
	}
	return false
}

func (s *Session) understateLog(_ *frame, status *protocol.RecoveryStatus) bool {
	chain := s.liar.Node.Chain()
	status.LogSize, status.LacksTiles = chain.GetStartSize(chain.Epoch()), false
	return true
}

func (s *Session) forgeRecoveryStatus(_ *frame, status *protocol.RecoveryStatus) bool {
	l := s.liar
	// Accomplices forge the same tree and record.
	forgedTree := schema.Tree{Size: status.LogSize + 2, Root: [32]byte{1}}
	status.Report = schema.ExecutionReport{Member: l.directory.Self, Trees: append(slices.Clip(status.Report.Trees), forgedTree)[max(0, len(status.Report.Trees)+1-schema.MaxReportedTrees):]}
	status.Report.Signature = schema.Sign(l.getKey(), status.Report.Message(l.Node.Chain().GetSigningDomain()))
	return l.runOneOf(
		func() { status.LogSize = forgedTree.Size },
		func() { status.LogSize, status.ExecutedSize = math.MaxInt64, math.MaxInt64 },
		func() { status.ExecutedSize += 100 },
		func() { status.IsExecutedSizeKnown = false },
		func() { status.SignedGeneration = math.MaxUint64 },
		func() { status.SignedGeneration += 100 },
		func() { status.ExecutedTime = math.MaxInt64 },
		func() { status.LearnerNonce[0]++ },
		func() { status.Control.Admins.Threshold, status.ControlSize = 1, math.MaxInt64 },
		func() { status.ControlSize = math.MaxInt64 },
		func() {
			status.PromisedMembers = []schema.MemberList{status.Control.Members[1:], nil}[:1+status.LogSize%2]
		},
	)
}

func (l *Liar) forgeControlReport(p *packet, report *peermsg.ControlReport) bool {
	return l.runOneOf(
		func() { l.flipBit(report.Signature[:]) },
		func() { report.Size += 2 },
		func() { report.Size = math.MaxInt64 },
		func() { p.drop() },
	)
}

// requestHistoryPage asks for the last page of the plan, however often it has received that.
func (s *Session) requestHistoryPage(f *frame, request *protocol.SignRecovery) bool {
	_, last := state.CollectHistoryPages(&request.Plan, 0, state.FindPagesIn(nil))
	s.send(protocol.Frame{CallID: f.CallID, Message: &protocol.MissingHistoryPage{ID: last}})
	return f.drop()
}

func (s *Session) forgeHistory(f *frame) bool {
	switch reply := f.Message.(type) {
	case *protocol.HistoryPageReply:
		reply.Page.Revocations = nil
	case *protocol.RecoveryStatus:
		// Accomplices sign the key state of their own logs, which lack the lost revocations, at the largest size.
		floor := &protocol.ControlFloor{Control: reply.Control, Size: math.MaxInt64}
		floor.Control.KeyState = s.liar.Node.CommittedView().BuildControl().KeyState
		report := schema.ControlReport{Member: s.liar.directory.Self, Size: floor.Size}
		report.Signature = schema.Sign(s.liar.getKey(), report.Message(s.liar.Node.Chain().GetSigningDomain(), &floor.Control))
		floor.Reports = []schema.ControlReport{report, report, report}
		reply.Control, reply.ControlSize, reply.ControlSignature, reply.Floor = floor.Control, floor.Size, report.Signature, floor
	default:
		return false
	}
	return true
}
