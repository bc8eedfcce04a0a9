package schema

import "github.com/lomafreight/septet/internal/base/wire"

// MaxReportedTrees bounds the trees of an ExecutionReport. It exceeds the batches that can follow a committed head.
const MaxReportedTrees = 64

// An ExecutionReport is a member's statement that it has executed the batches that end with Trees.
type ExecutionReport struct {
	Member MemberID
	// Trees ascends by size.
	Trees     []Tree
	Signature Signature
}

// Wire implements the canonical encoding.
func (r *ExecutionReport) Wire(c *Codec) {
	r.Member.Wire(c)
	wire.List(c, &r.Trees, MaxReportedTrees)
	r.Signature.Wire(c)
}

// Message returns what the member signs under the signing domain of its generation.
func (r ExecutionReport) Message(domain Hash) []byte {
	r.Signature = Signature{}
	return SignedMessage("execution-report", domain, wire.Marshal(&r))
}

// A TreeProof shows that consensus has decided Tree: by its committed Head, or else by the Reports of more than f members.
// A tree that an earlier recovery has kept needs neither.
type TreeProof struct {
	Tree Tree
	Head *Head
	// Reports is sorted by member.
	Reports []ExecutionReport
}

// NewHeadProof returns the proof of the tree of head.
func NewHeadProof(head *Head) *TreeProof { return &TreeProof{Tree: head.Tree, Head: head} }

// Wire implements the canonical encoding.
func (p *TreeProof) Wire(c *Codec) {
	p.Tree.Wire(c)
	wire.Optional(c, &p.Head)
	wire.List(c, &p.Reports, MaxMembers)
}
