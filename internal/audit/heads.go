package audit

import (
	"context"
	"errors"
	"fmt"
	"slices"

	"github.com/lomafreight/septet/internal/evidence"
	"github.com/lomafreight/septet/internal/logclient"
	"github.com/lomafreight/septet/schema"
	"github.com/lomafreight/septet/verify"
)

// maxUnconfirmedHeads bounds the heads that are kept until the log reaches their size.
const maxUnconfirmedHeads = 64

// A witness is a head that someone has seen. Only its tree and cosignatures are reliable.
type witness struct {
	source string
	head   *schema.Head
	// isInternal marks a head from the Auditor's own state or from the epoch chain.
	isInternal bool
}

// collectHeads returns the largest tree that a source serves, and the heads to compare with it.
// It asks the sources again after the members, so that an honest source has caught up with them.
func (a *Auditor) collectHeads(ctx context.Context) (*logclient.Tree, []witness, error) {
	tree, claims, err := a.Client.OpenLatest(ctx, a.chain, 0)
	if err != nil {
		return nil, nil, err
	}
	var others []logclient.Claim
	if !a.SkipMembers {
		others = a.Client.FetchMemberClaims(ctx, tree.Chain)
	}
	files, err := a.readHeadFiles()
	if err != nil {
		return nil, nil, err
	}
	var requiredSize int64
	for _, witness := range a.listWitnesses(tree.Chain, others, files, func(*Warning) {}) {
		if hasQuorum(tree.Chain, witness.head) {
			requiredSize = max(requiredSize, witness.head.Size)
		}
	}
	if requiredSize > tree.Head.Size {
		if later, laterClaims, err := a.Client.OpenLatest(ctx, tree.Chain, requiredSize); err == nil && later.Head.Size > tree.Head.Size {
			tree, claims = later, laterClaims
		}
	}
	return tree, a.listWitnesses(tree.Chain, slices.Concat(claims, others), files, func(w *Warning) { a.OnEvent(w) }), ctx.Err()
}

// listWitnesses returns every head that must be a prefix of a log with the given epoch chain.
func (a *Auditor) listWitnesses(chain *verify.Chain, claims []logclient.Claim, files []headFile, warn func(*Warning)) (witnesses []witness) {
	for _, claim := range claims {
		if claim.Err != nil {
			warn(&Warning{claim.Source, "no head: " + claim.Err.Error()})
		} else {
			witnesses = append(witnesses, witness{source: claim.Source, head: selectComparableHead(chain, claim.Chain, claim.Head)})
		}
	}
	for _, file := range files {
		head, err := file.parse(chain)
		if err != nil {
			warn(&Warning{file.path, "no head: " + err.Error()})
		} else {
			witnesses = append(witnesses, witness{source: file.path, head: head})
		}
	}
	if a.head != nil {
		witnesses = append(witnesses, witness{"the previous audit", selectComparableHead(chain, a.chain, a.head), true})
	}
	for _, head := range a.unconfirmed {
		witnesses = append(witnesses, witness{"an earlier pass", &head, true})
	}
	for _, link := range chain.LinksFrom(0) {
		if link.Boundary.Size > a.getSize() {
			witnesses = append(witnesses, witness{"the epoch chain", &link.Boundary, true})
		}
	}
	return witnesses
}

// selectComparableHead returns head, or the first boundary of its own chain that reference lacks.
// Either is signed by keys that reference knows.
func selectComparableHead(reference, own *verify.Chain, head *schema.Head) *schema.Head {
	known, links := reference.LinksFrom(0), own.LinksFrom(0)
	for epoch := range links {
		if boundary := &links[epoch].Boundary; epoch == len(known) || boundary.Tree != known[epoch].Boundary.Tree {
			return boundary
		}
	}
	return head
}

func hasQuorum(chain *verify.Chain, head *schema.Head) bool {
	membership, err := chain.Membership(head.Seal.Epoch)
	if err != nil {
		return false
	}
	signers := map[schema.MemberID]bool{}
	for _, cosignature := range head.Cosignatures {
		if chain.VerifyCosignature(head.Tree, &head.Seal, cosignature) == nil {
			signers[cosignature.Member] = true
		}
	}
	return len(signers) >= membership.Quorum()
}

// compareHeads checks that each witness is a prefix of tree. Those that are larger than tree make
// unconfirmedErr, and are kept for later passes.
func (a *Auditor) compareHeads(ctx context.Context, tree *logclient.Tree, witnesses []witness, summary *Summary) (unconfirmedErr, err error) {
	var unconfirmed []schema.Head
	keep := func(head *schema.Head) {
		if len(unconfirmed) < maxUnconfirmedHeads && !slices.ContainsFunc(unconfirmed, func(kept schema.Head) bool { return kept.Tree == head.Tree }) {
			unconfirmed = append(unconfirmed, *head)
		}
	}
	summary.Consistent = nil
	for _, witness := range witnesses {
		if witness.head.Size > tree.Head.Size {
			if !hasQuorum(tree.Chain, witness.head) {
				a.OnEvent(&Warning{witness.source, fmt.Sprintf("its head of size %d is not cosigned by a quorum of a known epoch", witness.head.Size)})
				continue
			}
			keep(witness.head)
			unconfirmedErr = fmt.Errorf("%w: %s has a committed head of size %d, but the sources serve only %d entries", ErrIncomplete, witness.source, witness.head.Size, tree.Head.Size)
			continue
		}
		isPrefix, err := a.compareHead(ctx, tree, witness)
		if err != nil {
			return nil, err
		}
		if isPrefix && !witness.isInternal {
			summary.Consistent = append(summary.Consistent, witness.source)
		}
	}
	if a.head != nil && a.head.Size > tree.Head.Size {
		keep(tree.Head) // it may be a shorter fork, which a later pass can prove
	}
	a.isDirty = a.isDirty || len(unconfirmed)+len(a.unconfirmed) > 0
	a.unconfirmed = unconfirmed
	return unconfirmedErr, nil
}

func (a *Auditor) compareHead(ctx context.Context, tree *logclient.Tree, witness witness) (isPrefix bool, err error) {
	conflict, err := findConflict(ctx, tree, witness.head)
	if conflict == nil {
		return err == nil, err
	}
	if err = a.reportProof(tree.Chain, conflict); errors.Is(err, errUnproven) {
		a.OnEvent(&Warning{witness.source, fmt.Sprintf("its head is not in the log: %v", err)})
		return false, nil
	}
	return false, err
}

// checkExtension returns an error unless tree extends the Auditor's head. After compareHeads that
// fails only if the old members continue an epoch that has ended, which the saved chain proves.
func (a *Auditor) checkExtension(ctx context.Context, tree *logclient.Tree) error {
	if a.head == nil {
		return nil
	}
	conflict, err := findConflict(ctx, tree, a.head)
	if conflict == nil {
		return err
	}
	conflict.Committed, conflict.Other = conflict.Other, conflict.Committed
	if err := a.reportProof(a.chain, conflict); errors.Is(err, ErrMisbehaviour) {
		return err
	}
	return fmt.Errorf("%w: the head of size %d does not extend that of the previous audit", ErrIncomplete, tree.Head.Size)
}

// findConflict returns nil if head, which is not larger than tree, is a prefix of it.
func findConflict(ctx context.Context, tree *logclient.Tree, head *schema.Head) (_ *evidence.Conflict, err error) {
	conflict := &evidence.Conflict{Committed: *tree.Head, Other: *head}
	if conflict.PrefixRoot, err = tree.GetRoot(ctx, head.Size); err != nil || conflict.PrefixRoot == head.Root {
		return nil, err
	}
	if head.Size > 0 {
		if conflict.PrefixProof, err = tree.ProveConsistency(ctx, head.Size, tree.Head.Size); err != nil {
			return nil, err
		}
	}
	return conflict, nil
}
