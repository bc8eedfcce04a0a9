package schema

import (
	"errors"
	"fmt"
	"slices"

	"github.com/lomafreight/septet/internal/base/wire"
)

// recoveryTermsVersion is the format version of a Recovery that has Terms.
const recoveryTermsVersion = 2

// A Recovery lets members that have lost their data vote again with their current keys, when too
// few others remain to commit their rotations. The threshold of admins approves it.
type Recovery struct {
	// Tree is the largest committed tree that a member holds. A member resumes only once its log contains it.
	Tree Tree
	// Marks holds the learner mark of each member that may resume, so it applies only once.
	Marks     []Hash
	Approvals []Approval
	// Terms is nil in format version 1. Such a recovery waits for no survivor and gets no RecoveryRecord.
	Terms *RecoveryTerms
}

// RecoveryTerms say whose data a Recovery keeps, and what loss the admins accept.
type RecoveryTerms struct {
	// Epoch is the epoch in which the log resumes. Of its recoveries, that with the latest Time applies.
	// If it is after the one in force at Head, the epoch chain keeps the links in between.
	Epoch uint64
	Time  Timestamp
	// Survivors names the members that have their data. No view of Epoch starts without their view
	// changes, so every batch that one of them has prepared is kept.
	Survivors []string
	// Abandoned names the members that take no part. A batch that only they hold is lost.
	Abandoned []string
	// LostSize, unless 0, is the largest size that the log is known to have had. Larger heads that no
	// survivor holds are lost too.
	LostSize int64
	// Head, unless nil, is that of the Recovery's Tree. The admins then give up every later entry: the
	// survivors and the learners truncate their logs to it.
	Head *Head
}

// Wire implements the canonical encoding.
func (t *RecoveryTerms) Wire(c *Codec) {
	wire.Uint64(c, &t.Epoch)
	t.Time.Wire(c)
	wire.Strings(c, &t.Survivors, MaxMembers, MaxLabelLength)
	wire.Strings(c, &t.Abandoned, MaxMembers, MaxLabelLength)
	wire.Int64(c, &t.LostSize)
	wire.Optional(c, &t.Head)
}

// Wire implements the canonical encoding.
func (r *Recovery) Wire(c *Codec) {
	version := uint8(FormatVersion)
	if r.Terms != nil {
		version = recoveryTermsVersion
	}
	wire.Uint8(c, &version)
	if version != FormatVersion && version != recoveryTermsVersion {
		c.Fail(fmt.Errorf("format version is %d, expected %d or %d", version, FormatVersion, recoveryTermsVersion))
	}
	r.Tree.Wire(c)
	wire.List(c, &r.Marks, MaxMembers)
	wire.List(c, &r.Approvals, MaxAdmins)
	if version == recoveryTermsVersion {
		if c.Decoding() {
			r.Terms = new(RecoveryTerms)
		}
		r.Terms.Wire(c)
	}
}

// ApprovalMessage returns what an admin signs to approve the recovery.
func (r *Recovery) ApprovalMessage(genesis Hash) []byte {
	return SignedMessage("recovery", genesis, wire.Marshal(&Recovery{Tree: r.Tree, Marks: r.Marks, Terms: r.Terms}))
}

// A RecoveryRecord proves to a holder of the epoch chain that a Recovery has taken place, and on
// which branch the log has continued.
type RecoveryRecord struct {
	// Recovery has Terms.
	Recovery
	// Admins were in force at the recovery. The epoch chain does not name them, so the endorsements do.
	Admins Admins
	// Link ends Terms.Epoch after the recovery. It is nil until it has committed.
	Link *EpochLink
	// Endorsements are signatures of EndorsementMessage by members' keys of Terms.Epoch.
	Endorsements []Approval
}

// Wire implements the canonical encoding.
func (r *RecoveryRecord) Wire(c *Codec) {
	r.Recovery.Wire(c)
	if r.Terms == nil {
		c.Fail(errors.New("recovery of a record has no terms"))
	}
	r.Admins.Wire(c)
	wire.Optional(c, &r.Link)
	wire.List(c, &r.Endorsements, MaxMembers)
}

// EndorsementMessage returns what a member signs once Link has committed.
func (r *RecoveryRecord) EndorsementMessage(genesis Hash) []byte {
	return SignedMessage("recovery-record", genesis, slices.Concat(wire.Marshal(&r.Link.Boundary.Tree), wire.Marshal(&r.Admins), r.ApprovalMessage(genesis)))
}

// MayHaveDropped reports whether the log may lack the head of tree in epoch, which is any head of
// Terms.Epoch after the recovery's tree but the boundary, and any skipped one. A dropped head of a later epoch fails under the
// epoch chain instead.
func (r *RecoveryRecord) MayHaveDropped(epoch uint64, tree Tree) bool {
	return r.SkipsHead(epoch, tree.Size) || epoch == r.Terms.Epoch && tree.Size > r.Tree.Size && (r.Link == nil || tree != r.Link.Boundary.Tree)
}
