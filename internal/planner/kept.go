package planner

import (
	"cmp"
	"slices"

	"github.com/lomafreight/septet/internal/net/protocol"
	"github.com/lomafreight/septet/schema"
)

// listProofs returns a proof of each tree that heads or the participants' reports show to be decided, by descending size.
func (s *survey) listProofs(heads []*schema.Head) (proofs []*schema.TreeProof) {
	for _, head := range heads {
		proofs = append(proofs, schema.NewHeadProof(head))
	}
	var reports []schema.ExecutionReport
	for _, member := range s.listParticipants() {
		if report := member.status.Report; report.Member == member.ID && s.chain.VerifyExecutionReport(&report) == nil {
			reports = append(reports, report)
		}
	}
	for _, report := range reports {
		for _, tree := range report.Trees {
			listing := slices.DeleteFunc(slices.Clone(reports), func(other schema.ExecutionReport) bool { return !slices.Contains(other.Trees, tree) })
			if len(listing) > s.getMaxFaulty() && !slices.ContainsFunc(proofs, func(proof *schema.TreeProof) bool { return proof.Tree == tree }) {
				proofs = append(proofs, &schema.TreeProof{Tree: tree, Reports: listing[:s.getMaxFaulty()+1]})
			}
		}
	}
	slices.SortStableFunc(proofs, func(a, b *schema.TreeProof) int { return cmp.Compare(b.Tree.Size, a.Tree.Size) })
	return proofs
}

// listSources returns the participants that can serve their whole log, or all if there is none. The log of any other
// may be a liar's snapshot, whose entries nobody supplies.
func (s *survey) listSources() []*member {
	if sources := s.selectParticipants(func(status *protocol.RecoveryStatus) bool { return !status.LacksTiles }); len(sources) > 0 {
		return sources
	}
	return s.listParticipants()
}

func selectHolders(members []*member, tree schema.Tree) []*member {
	return slices.DeleteFunc(slices.Clone(members), func(m *member) bool { return m.status.LogSize < tree.Size })
}

// findTrees returns the largest of proofs that a source claims to hold, and the largest that a correct source does. Either may be nil.
func (s *survey) findTrees(proofs []*schema.TreeProof) (claimed, held *schema.TreeProof) {
	sources, participants := s.listSources(), s.listParticipants()
	for _, proof := range proofs {
		sourceCount := len(selectHolders(sources, proof.Tree))
		if claimed == nil && sourceCount > 0 {
			claimed = proof
		}
		if sourceCount >= min(len(sources), s.getMaxFaulty()+1) && len(selectHolders(participants, proof.Tree)) > s.getMaxFaulty() {
			return claimed, proof
		}
	}
	return claimed, nil
}

// explainUnconfirmedTree returns the error for a tree that too few participants hold.
func (s *survey) explainUnconfirmedTree(claimed *schema.TreeProof) *Error {
	if claimed == nil {
		return newError(Lagging, nil, "no member holds the log; fill the data directories with `septet log restore`")
	}
	claimants := selectHolders(s.listSources(), claimed.Tree)
	return newError(Lagging, claimants, "the log of size %d is claimed only by %s; repeat the command once the others have caught up, "+
		"or use %s if they receive no entries", claimed.Tree.Size, formatNames(claimants), s.formatAbandonFlag(claimants))
}
