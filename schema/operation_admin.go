package schema

import "github.com/lomafreight/septet/internal/base/wire"

// The operations in this file are signed by the threshold of admins.

// SetOperator sets an operator's key and scope. An empty scope removes the operator.
type SetOperator struct {
	controlPriority
	Operator string
	Key      PublicKey
	// Services holds service patterns, as in a Grant.
	Services []string
}

// Wire implements the canonical encoding.
func (o *SetOperator) Wire(c *Codec) {
	c.String(&o.Operator, MaxLabelLength)
	o.Key.Wire(c)
	wire.Strings(c, &o.Services, MaxGrantRules, MaxServiceLength)
}

// SetAdmins replaces the admin keys and their threshold.
type SetAdmins struct {
	controlPriority
	Admins Admins
}

// Wire implements the canonical encoding.
func (o *SetAdmins) Wire(c *Codec) { o.Admins.Wire(c) }

// SetParameters replaces the parameters.
type SetParameters struct {
	controlPriority
	Parameters Parameters
}

// Wire implements the canonical encoding.
func (o *SetParameters) Wire(c *Codec) { o.Parameters.Wire(c) }

// ChangeMembership starts a change that activates together with its sharing of the threshold
// keys. It supersedes a pending change; with both lists empty it cancels one.
type ChangeMembership struct {
	controlPriority
	// Remove holds member names.
	Remove []string
	// Add holds the new members with ID zero. The state machine assigns their IDs.
	Add []Member
	// AcceptsLogLoss lets the change activate without a part of the retained log that a quorum of members lack,
	// although a member that does not answer may hold it.
	AcceptsLogLoss bool
}

// Wire implements the canonical encoding.
func (o *ChangeMembership) Wire(c *Codec) {
	c.Marker(&o.AcceptsLogLoss, "\xff")
	wire.Strings(c, &o.Remove, MaxMembers, MaxLabelLength)
	wire.List(c, &o.Add, MaxMembers)
}

// SetMemberAddress moves a member to another address.
type SetMemberAddress struct {
	controlPriority
	Member  string
	Address string
}

// Wire implements the canonical encoding.
func (o *SetMemberAddress) Wire(c *Codec) {
	c.String(&o.Member, MaxLabelLength)
	c.String(&o.Address, MaxAddressLength)
}

// RefreshShares starts a resharing of the threshold keys ahead of the schedule.
type RefreshShares struct{ controlPriority }

// Wire implements the canonical encoding.
func (*RefreshShares) Wire(*Codec) {}

// RequireRotation makes a member's signing key due for rotation ahead of the schedule.
type RequireRotation struct {
	controlPriority
	Member string
}

// Wire implements the canonical encoding.
func (o *RequireRotation) Wire(c *Codec) { c.String(&o.Member, MaxLabelLength) }
