package schema

import (
	"bytes"
	"crypto/sha256"
	"encoding/binary"
	"errors"
	"slices"

	"github.com/lomafreight/septet/internal/base/invalid"
	"github.com/lomafreight/septet/internal/base/wire"
)

// Limits on a RecoveryPlan.
const (
	// MaxListedLoss is the largest number of lost indexes that the CRL lists. A longer loss replaces the root.
	MaxListedLoss = 1 << 16
	// MaxKeyStateLength bounds ControlRecord.KeyState, so that a RecoveryEntry fits in MaxEntryLength.
	MaxKeyStateLength = 32 << 10
	// MaxOtherMemberLists bounds RecoveryPlan.OtherMembers. Only one change of the members can be decided between two heads.
	MaxOtherMemberLists = 2
	// MaxRecoveryMemberLists also counts the members of the ended epoch and of the control record.
	MaxRecoveryMemberLists = MaxOtherMemberLists + 2
	maxRecoverySigners     = MaxRecoveryMemberLists * MaxMembers
	// maxRecoveredSize keeps every later log size within the range of a sequence number.
	maxRecoveredSize = 1 << (63 - sequenceCounterBits)
)

// A ControlRecord is the part of the state that no recovery undoes. A member stores it in its key directory
// before it cosigns a batch that changes it.
type ControlRecord struct {
	// Members is sorted by ID. Authority is nil until the first root is published.
	Members      []Member   `json:"members"`
	Authority    *Authority `json:"authority,omitempty"`
	Admins       Admins     `json:"admins"`
	Parameters   Parameters `json:"parameters"`
	LastMemberID MemberID   `json:"last_member_id"`
	// KeyState is the state machine's encoding of the roots and of the sharing of the threshold keys.
	KeyState []byte `json:"key_state"`
}

// Wire implements the canonical encoding.
func (r *ControlRecord) Wire(c *Codec) {
	wire.List(c, &r.Members, MaxMembers)
	wire.Optional(c, &r.Authority)
	r.Admins.Wire(c)
	r.Parameters.Wire(c)
	r.LastMemberID.Wire(c)
	c.Bytes(&r.KeyState, MaxKeyStateLength)
}

// Equal reports whether both records have the same encoding.
func (r *ControlRecord) Equal(other *ControlRecord) bool {
	return bytes.Equal(wire.Marshal(r), wire.Marshal(other))
}

// A MemberList holds the members of an epoch, sorted by ID.
type MemberList []Member

// Wire implements the canonical encoding.
func (l *MemberList) Wire(c *Codec) { wire.List(c, (*[]Member)(l), MaxMembers) }

// A RecoveredLearner is a member that has lost its data, and votes again after a recovery.
type RecoveredLearner struct {
	Member MemberID `json:"member"`
	// Nonce is random for each loss of data, so that a recovery does not apply to a later one.
	Nonce Hash `json:"nonce"`
}

// Wire implements the canonical encoding.
func (l *RecoveredLearner) Wire(c *Codec) {
	l.Member.Wire(c)
	l.Nonce.Wire(c)
}

// A RecoveryPlan ends an epoch without consensus. The log continues from Kept, is padded to GetStartSize, and
// takes Control. The admins and a quorum of members sign it.
type RecoveryPlan struct {
	// Generation exceeds that of every earlier recovery. A log without recoveries has generation 0.
	Generation uint64 `json:"generation"`
	// ParentGeneration and Epoch identify the epoch that the recovery ends.
	ParentGeneration uint64 `json:"parent_generation"`
	Epoch            uint64 `json:"epoch"`
	// Kept is a tree that consensus has decided. It may precede Epoch.
	Kept Tree `json:"kept"`
	// LostSize is 0 if no entry after Kept was confirmed. Otherwise the admins accept the loss of the entries below it.
	LostSize int64 `json:"lost_size"`
	// LostTime is not before the time of any lost batch. Lost certificates stay revoked for a lifetime after it.
	LostTime Timestamp `json:"lost_time"`
	// ReplacesRoot retires every root, in place of a revocation of the lost serial numbers.
	ReplacesRoot bool          `json:"replaces_root"`
	Control      ControlRecord `json:"control"`
	// ControlSize is a log size at which Control was in force.
	ControlSize int64 `json:"control_size"`
	// ControlSource, unless 0, is the member on whose word the admins take Control. It needs state version 5.
	ControlSource MemberID `json:"control_source,omitempty"`
	// FirstRepeatedIndex, unless 0, makes the recovery log the HistoryPages of Control back to that index, and repeat their revocations.
	FirstRepeatedIndex int64              `json:"first_repeated_index,omitempty"`
	Learners           []RecoveredLearner `json:"learners"`
	// Abandoned holds the members that take no part. They do not delete entries that the recovery loses.
	Abandoned []MemberID `json:"abandoned"`
	// OtherMembers holds the members of earlier plans, if those differ from the ended epoch's and from Control. The link
	// of such a plan may exist, so a quorum of each list must sign too, and thereby shows that its epoch has no head.
	OtherMembers []MemberList `json:"other_members,omitempty"`
}

// Wire implements the canonical encoding.
func (p *RecoveryPlan) Wire(c *Codec) {
	codeUnlessZero(c, &p.FirstRepeatedIndex, "\xfd", wire.Int64)
	codeUnlessZero(c, &p.ControlSource, "\xfe", wire.Uint16)
	c.Version(FormatVersion)
	wire.Uint64(c, &p.Generation)
	wire.Uint64(c, &p.ParentGeneration)
	wire.Uint64(c, &p.Epoch)
	p.Kept.Wire(c)
	wire.Int64(c, &p.LostSize)
	p.LostTime.Wire(c)
	c.Bool(&p.ReplacesRoot)
	p.Control.Wire(c)
	wire.Int64(c, &p.ControlSize)
	wire.List(c, &p.Learners, maxRecoverySigners)
	wire.List(c, &p.Abandoned, maxRecoverySigners)
	wire.List(c, &p.OtherMembers, MaxOtherMemberLists)
}

// AcceptsLoss reports whether confirmed entries may follow Kept.
func (p *RecoveryPlan) AcceptsLoss() bool { return p.LostSize > 0 }

// GetMaxSize returns the size that no signer's log has exceeded, and so no committed head before the recovery.
func (p *RecoveryPlan) GetMaxSize() int64 { return max(p.Kept.Size, p.LostSize) }

// GetStartSize returns the size of the padded log, which has at least a RecoveryEntry and a seal after Kept.
func (p *RecoveryPlan) GetStartSize() int64 { return p.GetMaxSize() + 2 }

// IsIndexLost reports whether the recovery gives up a possibly confirmed entry at index.
func (p *RecoveryPlan) IsIndexLost(index int64) bool {
	return p.Kept.Size <= index && index < p.LostSize
}

// DropsPosition reports whether the recovery removes the end of a log of size, whose last seal is of epoch.
func (p *RecoveryPlan) DropsPosition(epoch uint64, size int64) bool {
	return epoch <= p.Epoch && size > p.Kept.Size
}

// BuildMembership returns the membership of the epoch that the recovery starts.
func (p *RecoveryPlan) BuildMembership() *Membership {
	return &Membership{Epoch: p.Epoch + 1, Members: p.Control.Members, Authority: p.Control.Authority}
}

// ListMemberships returns BuildMembership, and then one with the same epoch for each of OtherMembers.
func (p *RecoveryPlan) ListMemberships() []*Membership {
	memberships := []*Membership{p.BuildMembership()}
	for _, members := range p.OtherMembers {
		memberships = append(memberships, &Membership{Epoch: p.Epoch + 1, Members: members})
	}
	return memberships
}

// FindMember returns the first member with id in ListMemberships, or nil.
func (p *RecoveryPlan) FindMember(id MemberID) *Member {
	for _, membership := range p.ListMemberships() {
		if member := membership.ByID(id); member != nil {
			return member
		}
	}
	return nil
}

// IsAbandoned reports whether member takes no part in the recovery.
func (p *RecoveryPlan) IsAbandoned(member MemberID) bool { return slices.Contains(p.Abandoned, member) }

// Validate checks all that needs neither the chain nor the state machine.
func (p *RecoveryPlan) Validate() error {
	switch lostCount := p.GetMaxSize() - p.Kept.Size; {
	case p.Generation <= p.ParentGeneration:
		return invalid.Errorf("recovery has generation %d, expected more than %d", p.Generation, p.ParentGeneration)
	case p.Kept.Size < 2 || p.GetMaxSize() > maxRecoveredSize:
		return invalid.Errorf("recovery keeps %d of %d entries, expected 2 to %d", p.Kept.Size, p.GetMaxSize(), int64(maxRecoveredSize))
	case p.AcceptsLoss() && p.LostSize < p.Kept.Size:
		return invalid.Errorf("recovery has the lost size %d, expected 0 or at least the kept size %d", p.LostSize, p.Kept.Size)
	case p.ControlSize > p.GetMaxSize():
		return invalid.Errorf("recovery has a control record of size %d, expected at most %d", p.ControlSize, p.GetMaxSize())
	case p.ControlSource != 0 && (!p.AcceptsLoss() || !p.Control.HasReports()):
		return invalid.Errorf("recovery takes its control record from member %d, which needs a loss and state version %d", p.ControlSource, reportedControlVersion)
	case p.FirstRepeatedIndex != 0 && (!p.IsIndexLost(p.FirstRepeatedIndex) || !p.Control.HasReports() || p.ControlSource != 0):
		return invalid.Errorf("recovery repeats the revocations from entry %d, which needs a lost entry, state version %d and no control source", p.FirstRepeatedIndex, reportedControlVersion)
	case lostCount > MaxListedLoss && !p.ReplacesRoot:
		return invalid.Errorf("recovery loses %d entries and keeps the root, expected at most the %d that a CRL lists", lostCount, MaxListedLoss)
	}
	for _, membership := range p.ListMemberships() {
		if err := membership.Validate(); err != nil {
			return err
		}
	}
	return errors.Join(p.Control.Admins.Validate(), p.Control.Parameters.Validate())
}

// ApprovalMessage returns what an admin signs to approve the plan.
func (p *RecoveryPlan) ApprovalMessage(genesis Hash) []byte {
	return SignedMessage("recovery-approval", genesis, wire.Marshal(p))
}

// SignatureMessage returns what a member signs once it has stopped voting in every lower generation.
func (p *RecoveryPlan) SignatureMessage(genesis Hash) []byte {
	return SignedMessage("recovery-link", genesis, wire.Marshal(p))
}

// Digest identifies the plan.
func (p *RecoveryPlan) Digest() Hash { return sha256.Sum256(wire.Marshal(p)) }

// A SignedRecovery is a plan with its signatures. They may differ between the copies of one link.
type SignedRecovery struct {
	Plan RecoveryPlan
	// Approvals includes those of the admins of Plan.Control, and may include those of earlier admins.
	Approvals []Approval
	// Signatures is sorted by member. A member of the ended epoch uses its key of that epoch, and any other that of Plan.FindMember.
	Signatures []Cosignature
}

// Wire implements the canonical encoding.
func (r *SignedRecovery) Wire(c *Codec) {
	r.Plan.Wire(c)
	wire.List(c, &r.Approvals, 2*MaxAdmins)
	wire.List(c, &r.Signatures, maxRecoverySigners)
}

// NewRecoveryLink returns the link of recovery.
func NewRecoveryLink(recovery *SignedRecovery) EpochLink {
	return EpochLink{Next: *recovery.Plan.BuildMembership(), Recovery: recovery}
}

// A RecoveryEntry starts each batch with which a recovery pads the log.
type RecoveryEntry struct {
	Plan RecoveryPlan `json:"plan"`
}

// Wire implements the canonical encoding.
func (e *RecoveryEntry) Wire(c *Codec) { e.Plan.Wire(c) }

// ComputeSigningDomain returns what replaces the genesis hash in the votes and attestations of a generation.
func ComputeSigningDomain(genesis Hash, generation uint64) Hash {
	if generation == 0 {
		return genesis
	}
	return sha256.Sum256(SignedMessage("generation", genesis, binary.BigEndian.AppendUint64(nil, generation)))
}
