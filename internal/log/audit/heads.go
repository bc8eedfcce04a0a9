package audit

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"

	"github.com/lomafreight/septet/internal/log/evidence"
	"github.com/lomafreight/septet/internal/log/logclient"
	"github.com/lomafreight/septet/schema"
	"github.com/lomafreight/septet/verify"
)

// maxUnconfirmedHeads bounds the heads that are kept until the log reaches their size.
const maxUnconfirmedHeads = 64

// earlierPassSource names the source of an unconfirmed head.
const earlierPassSource = "an earlier pass"

// errUnknownGeneration reports a contradiction that correct members may have signed. After a loss of unknown size the log
// uses sizes again, and only a seal shows the generation of a head.
var errUnknownGeneration = errors.New("its head is not in the log, which is misbehaviour unless it follows a recovery that the sources lack; " +
	"that needs a receipt in place of a checkpoint, or the answers of a quorum of members, which --skip-members omits")

// A witness is a head that someone has seen. Only its tree and signatures are reliable.
type witness struct {
	source string
	head   *schema.Head
	// chain, if not nil, has verified head. It may be that of another branch than the audited one.
	chain *verify.Chain
	// isMinority marks a file with at most f signatures, all by known members. It is the only kind
	// of head that cannot be committed on any branch.
	isMinority bool
	// isInternal marks a head from the Auditor's own state or from an epoch chain.
	isInternal bool
	// isMember marks the head that a member has served when asked, which the operator has not chosen.
	isMember bool
	// isBoundary marks a head from the audited epoch chain.
	isBoundary bool
	// servedHead, for a boundary from the epoch chain of a source, is the head of that source.
	servedHead *schema.Head
}

// isAuthentic reports whether a chain has verified the head, or more than f members of chain have signed it.
func (w *witness) isAuthentic(chain *verify.Chain) bool {
	return w.chain != nil || w.isInternal || evidence.ExceedsFaultBound(chain, w.head)
}

// collectHeads returns the end of the log, and every head that must be a prefix of its tree.
func (a *Auditor) collectHeads(ctx context.Context, files []headFile) (*logclient.LogEnd, []witness, error) {
	logEnd, err := a.Client.FindLogEnd(ctx, logclient.LogEndOptions{Known: a.chain, SkipMembers: a.SkipMembers, GetMinSize: func(chain *verify.Chain) (size int64) {
		for _, witness := range a.listWitnesses(chain, nil, files) {
			if witness.head.Size > size && evidence.ExceedsFaultBound(chain, witness.head) {
				size = witness.head.Size
			}
		}
		return size
	}})
	if err != nil {
		return nil, nil, err
	}
	return logEnd, a.listWitnesses(logEnd.Tree.Chain, logEnd.Claims, files), nil
}

func (a *Auditor) listWitnesses(chain *verify.Chain, claims []logclient.Claim, files []headFile) (witnesses []witness) {
	addWithChain := func(added witness, servedHead *schema.Head) {
		if boundary := findUnknownBoundary(chain, added.chain); boundary != nil {
			witnesses = append(witnesses, witness{source: added.source, head: boundary, isInternal: true, servedHead: servedHead})
		}
		witnesses = append(witnesses, added)
	}
	for _, claim := range claims {
		if claim.Err != nil {
			a.OnEvent(&Warning{claim.Source, "no head: " + claim.Err.Error()})
		} else {
			addWithChain(witness{source: claim.Source, head: claim.Head, chain: claim.Chain, isMember: claim.IsMember}, claim.Head)
		}
	}
	for _, file := range files {
		witnesses = append(witnesses, file.buildWitness(chain))
	}
	if a.head != nil {
		addWithChain(witness{source: "the previous audit", head: a.head, chain: a.chain, isInternal: true}, nil)
	}
	for _, head := range a.unconfirmed {
		isPassedBoundary := head.Size <= a.getSize() && slices.ContainsFunc(chain.LinksFrom(0), func(link schema.EpochLink) bool { return link.Boundary.Tree == head.Tree })
		witnesses = append(witnesses, witness{source: earlierPassSource, head: &head, isInternal: true, isBoundary: isPassedBoundary})
	}
	for _, link := range chain.LinksFrom(0) {
		// The chain keeps the links of the epochs that a recovery has lost.
		if link.Boundary.Size > a.getSize() && chain.FindDroppingRecovery(link.GetEndedEpoch(), link.Boundary.Size) == nil {
			witnesses = append(witnesses, witness{source: "the epoch chain", head: &link.Boundary, isInternal: true, isBoundary: true})
		}
	}
	return witnesses
}

// findUnknownBoundary returns the first boundary of own that reference lacks, or nil. It is signed
// by keys that reference knows, whatever keys own has rotated to since.
func findUnknownBoundary(reference, own *verify.Chain) *schema.Head {
	known, links := reference.LinksFrom(0), own.LinksFrom(0)
	for epoch := range links {
		switch boundary := &links[epoch].Boundary; {
		case epoch < len(known) && boundary.Tree == known[epoch].Boundary.Tree:
		case links[epoch].Recovery != nil:
			return nil
		default:
			return boundary
		}
	}
	return nil
}

// A comparison is the result of compareHeads.
type comparison struct {
	// consistent names the members, sources and files whose heads are prefixes of the tree.
	consistent []string
	// unresolvedErr reports a head that may be committed, and is neither a prefix nor proof of a fork.
	unresolvedErr error
	// extendsPrevious reports that the Auditor's head, if it has one, is a prefix of the tree.
	extendsPrevious bool
}

// compareHeads checks that each witness is a prefix of tree. It keeps the larger ones for later passes.
func (a *Auditor) compareHeads(ctx context.Context, logEnd *logclient.LogEnd, witnesses []witness) (*comparison, error) {
	tree := logEnd.Tree
	var unconfirmed []schema.Head
	keep := func(head *schema.Head) { unconfirmed = appendUnconfirmed(unconfirmed, head) }
	if a.head != nil && a.head.Size > tree.Head.Size {
		keep(tree.Head) // it may be a shorter fork, which a later pass can prove
	}
	result := &comparison{extendsPrevious: a.head == nil}
	for _, witness := range witnesses {
		isPrefix, err := a.compareHead(ctx, logEnd, witness)
		switch {
		case errors.Is(err, errUnknownGeneration) && witness.isMinority:
			a.OnEvent(&Warning{witness.source, err.Error()})
		case errors.Is(err, errUnknownGeneration):
			keep(witness.head)
			result.unresolvedErr = fmt.Errorf("%s: %w", witness.source, err)
		case err != nil:
			return nil, err
		case isPrefix:
			result.extendsPrevious = result.extendsPrevious || witness.head == a.head
			if !witness.isInternal {
				result.consistent = append(result.consistent, witness.source)
			}
		case witness.isMinority:
		case witness.head.Size > tree.Head.Size:
			if witness.isAuthentic(tree.Chain) {
				keep(witness.head)
			}
			result.unresolvedErr = cmp.Or(result.unresolvedErr,
				fmt.Errorf("%s has a head of size %d, but the sources serve only %d entries", witness.source, witness.head.Size, tree.Head.Size))
		default:
			if witness.source == earlierPassSource && witness.isInternal { // The chain that verified it is gone.
				keep(witness.head)
			}
			result.unresolvedErr = fmt.Errorf("%s has a head of size %d that is not in the log, with signatures that prove no fork: "+
				"it is damaged, forged, from a fork that has rotated its keys, or was never committed before a recovery", witness.source, witness.head.Size)
		}
	}
	a.isDirty = a.isDirty || len(unconfirmed)+len(a.unconfirmed) > 0
	a.unconfirmed = unconfirmed
	return result, nil
}

// appendUnconfirmed adds head unless heads is full or has its tree.
func appendUnconfirmed(heads []schema.Head, head *schema.Head) []schema.Head {
	if len(heads) == maxUnconfirmedHeads || slices.ContainsFunc(heads, func(kept schema.Head) bool { return kept.Tree == head.Tree }) {
		return heads
	}
	return append(heads, *head)
}

// compareHead reports whether the head of witness is a prefix of tree, and any misbehaviour that it proves.
func (a *Auditor) compareHead(ctx context.Context, logEnd *logclient.LogEnd, witness witness) (isPrefix bool, err error) {
	tree := logEnd.Tree
	if witness.head.Size > tree.Head.Size {
		if witness.isMinority {
			a.OnEvent(&Warning{witness.source, fmt.Sprintf("its head of size %d is not cosigned by a quorum", witness.head.Size)})
		}
		return false, nil
	}
	conflict, err := findConflict(ctx, tree, tree.Head, witness.head)
	switch {
	case conflict == nil:
		return err == nil, err
	case witness.chain != nil && witness.head.Seal.Epoch > tree.Chain.Epoch() && evidence.ExceedsFaultBound(witness.chain, tree.Head):
		// The signers of tree continue an epoch that has ended in the chain of witness.
		conflict.Committed, conflict.Other = conflict.Other, conflict.Committed
		err = a.reportProof(witness.chain, conflict)
	case !witness.isMinority && !evidence.ExceedsFaultBound(tree.Chain, witness.head):
	case !logEnd.IsGenerationLatest && !evidence.HasProvenSeal(witness.head):
		return false, errUnknownGeneration
	default:
		conflict, err = findConflict(ctx, tree, selectNearestHead(ctx, tree, witness.head), witness.head)
		if err == nil {
			err = a.reportProof(tree.Chain, conflict)
		}
	}
	if errors.Is(err, errUnproven) {
		a.OnEvent(&Warning{witness.source, fmt.Sprintf("its head is not in the log: %v", err)})
		return false, nil
	}
	return false, err
}

// selectNearestHead returns the first committed head of tree that is as large as other. A proof names only keys that
// signed both of its heads, and that one has the most keys in common with other.
func selectNearestHead(ctx context.Context, tree *logclient.Tree, other *schema.Head) *schema.Head {
	for _, link := range tree.Chain.LinksFrom(0) {
		if link.Recovery == nil && link.Boundary.Size >= other.Size && tree.CheckPrefix(ctx, link.Boundary.Tree) == nil {
			return &link.Boundary
		}
	}
	return tree.Head
}

// findConflict returns nil if head is a prefix of committed, which is a prefix of tree and not smaller than head.
func findConflict(ctx context.Context, tree *logclient.Tree, committed, head *schema.Head) (_ *evidence.Conflict, err error) {
	conflict := &evidence.Conflict{Committed: *committed, Other: *head}
	conflict.PrefixRoot, err = tree.GetRoot(ctx, head.Size)
	if err != nil || conflict.PrefixRoot == head.Root {
		return nil, err
	}
	if head.Size > 0 {
		conflict.PrefixProof, err = tree.ProveConsistency(ctx, head.Size, committed.Size)
		if err != nil {
			return nil, err
		}
	}
	return conflict, nil
}
