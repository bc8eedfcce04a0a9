package protocol

import (
	"github.com/lomafreight/septet/internal/base/wire"
	"github.com/lomafreight/septet/schema"
)

// A RecoveryPhase is a member's position in an admin recovery.
type RecoveryPhase string

// The phases, in order.
const (
	RecoveryIdle     RecoveryPhase = ""
	RecoveryPromised RecoveryPhase = "promised" // has signed a plan, and votes no more until its link arrives
	RecoveryApplying RecoveryPhase = "applying" // has the link, and fetches the kept entries or pads the log
	RecoveryResuming RecoveryPhase = "resuming" // votes in the new generation, which has no head yet
)

// PrepareRecovery asks for a RecoveryStatus. It needs neither enrolment nor a quorum.
type PrepareRecovery struct {
	// Kept, unless nil, is a tree that the member then fetches from its peers.
	Kept *schema.TreeProof
}

// Wire implements wire.Message.
func (m *PrepareRecovery) Wire(c *wire.Codec) { wire.Optional(c, &m.Kept) }

// A RecoveryStatus is what one member contributes to a plan. Only its heads and its reports can be verified.
type RecoveryStatus struct {
	// Epoch and Generation are the latest of its chain. SignedGeneration is the highest that it has signed.
	Epoch, Generation, SignedGeneration uint64
	Phase                               RecoveryPhase
	// LearnerNonce is zero unless it has lost its data.
	LearnerNonce schema.Hash
	// ExecutedSize is the largest size that its log has had in this generation, in any data directory. Unless
	// IsExecutedSizeKnown, it is only a lower bound.
	ExecutedSize        int64
	IsExecutedSizeKnown bool
	// ExecutedTime is the latest time of a seal in those logs.
	ExecutedTime schema.Timestamp
	// Report is signed by the member's key. Its Member is 0 if that key is not of the latest epoch.
	Report schema.ExecutionReport
	// LogSize is the size of its log, whose state it holds. LacksTiles reports gaps in that log, as after a snapshot,
	// except for entries that it has proven to be expired.
	LogSize    int64
	LacksTiles bool
	// SizeBeforeGap is the end of the entries that it holds before its first missing one, or 0 if there is no such pair.
	SizeBeforeGap int64
	// Head is its committed head, and AwaitedHead a larger one whose entries it lacks. Either may be nil.
	Head, AwaitedHead *schema.Head
	// Control is its latest control record, which it first saw in force at ControlSize.
	Control     schema.ControlRecord
	ControlSize int64
	// PromisedMembers holds the members of the plans to which it is promised. It signs only a plan that needs a quorum of each list.
	PromisedMembers []schema.MemberList
	// ControlSignature is that of its ControlReport. It is zero before state version 5.
	ControlSignature schema.Signature
	// PromisedPlans holds the approved plan of each of PromisedMembers, without signatures. It is empty before state version 5.
	PromisedPlans []schema.SignedRecovery
	// Floor is nil before state version 5, without PrepareRecovery.Kept, or if the member accepts no record before Control.
	Floor *ControlFloor
}

// A ControlFloor is the earliest control record that a member accepts in a plan that keeps the tree of the call.
type ControlFloor struct {
	Control schema.ControlRecord
	Size    int64
	// Reports holds the member's own report of Control, and those by which it has confirmed that.
	Reports []schema.ControlReport
}

// Wire implements the canonical encoding.
func (f *ControlFloor) Wire(c *wire.Codec) {
	f.Control.Wire(c)
	wire.Int64(c, &f.Size)
	wire.List(c, &f.Reports, schema.MaxMembers)
}

// Wire implements wire.Message.
func (m *RecoveryStatus) Wire(c *wire.Codec) {
	wire.Uint64(c, &m.Epoch)
	wire.Uint64(c, &m.Generation)
	wire.Uint64(c, &m.SignedGeneration)
	c.String((*string)(&m.Phase), schema.MaxLabelLength)
	m.LearnerNonce.Wire(c)
	wire.Int64(c, &m.ExecutedSize)
	c.Bool(&m.IsExecutedSizeKnown)
	m.ExecutedTime.Wire(c)
	m.Report.Wire(c)
	wire.Int64(c, &m.LogSize)
	c.Bool(&m.LacksTiles)
	wire.Int64(c, &m.SizeBeforeGap)
	wire.Optional(c, &m.Head)
	wire.Optional(c, &m.AwaitedHead)
	m.Control.Wire(c)
	wire.Int64(c, &m.ControlSize)
	wire.List(c, &m.PromisedMembers, schema.MaxRecoveryMemberLists)
	hasProofs := m.hasProofs()
	wire.Extension(c, &hasProofs, func(c *wire.Codec, hasProofs *bool) {
		m.ControlSignature.Wire(c)
		wire.List(c, &m.PromisedPlans, schema.MaxRecoveryMemberLists)
		wire.Optional(c, &m.Floor)
		*hasProofs = m.hasProofs()
	})
}

func (m *RecoveryStatus) hasProofs() bool {
	return m.ControlSignature != schema.Signature{} || len(m.PromisedPlans) > 0 || m.Floor != nil
}

// GetControlReport returns the unverified report of member, whose status m is.
func (m *RecoveryStatus) GetControlReport(member schema.MemberID) schema.ControlReport {
	return schema.ControlReport{Member: member, Size: m.ControlSize, Signature: m.ControlSignature}
}

// SignRecovery asks a member to sign a plan that the admins have approved. It needs neither enrolment nor a quorum.
type SignRecovery struct {
	Plan      schema.RecoveryPlan
	Approvals []schema.Approval
	// Kept proves Plan.Kept.
	Kept schema.TreeProof
	// ControlReports proves Plan.Control from state version 5 on. It is sorted by member.
	ControlReports []schema.ControlReport
}

// Wire implements wire.Message.
func (m *SignRecovery) Wire(c *wire.Codec) {
	m.Plan.Wire(c)
	wire.List(c, &m.Approvals, 2*schema.MaxAdmins)
	m.Kept.Wire(c)
	schema.WireControlReports(c, &m.ControlReports)
}

// RecoverySignature answers SignRecovery.
type RecoverySignature struct {
	schema.Cosignature
}

// MissingHistoryPage answers a SignRecovery that the member would sign if it held the page, and the earlier ones, of the plan.
type MissingHistoryPage struct{ ID schema.HistoryPageID }

// Wire implements wire.Message.
func (m *MissingHistoryPage) Wire(c *wire.Codec) { m.ID.Wire(c) }

// GetHistoryPage asks for a page of the member's key directory. It needs neither enrolment nor a quorum.
type GetHistoryPage struct{ ID schema.HistoryPageID }

// Wire implements wire.Message.
func (m *GetHistoryPage) Wire(c *wire.Codec) { m.ID.Wire(c) }

// StoreHistoryPage gives a member the page of its last MissingHistoryPage. The reply is Accepted.
type StoreHistoryPage struct{ Page schema.HistoryPage }

// Wire implements wire.Message.
func (m *StoreHistoryPage) Wire(c *wire.Codec) { m.Page.Wire(c) }

// HistoryPageReply answers GetHistoryPage.
type HistoryPageReply struct{ Page schema.HistoryPage }

// Wire implements wire.Message.
func (m *HistoryPageReply) Wire(c *wire.Codec) { m.Page.Wire(c) }

// NewOffer returns as many of the first links as fit in one call.
func NewOffer(links []schema.EpochLink) *OfferLinks {
	const frameOverhead = 64
	offer := &OfferLinks{Links: links[:min(len(links), MaxLinksPerOffer)]}
	for len(wire.Marshal(offer)) > MaxCallLength-frameOverhead {
		offer.Links = offer.Links[:len(offer.Links)-1]
	}
	return offer
}
