package planner

import (
	"cmp"
	"fmt"
	"slices"

	"github.com/lomafreight/septet/internal/net/protocol"
	"github.com/lomafreight/septet/schema"
)

// listProofs returns a proof of each tree that heads, earlier recoveries or the participants' reports show to be decided, by descending size.
func (s *survey) listProofs(heads []*schema.Head) (proofs []*schema.TreeProof) {
	for _, head := range heads {
		proofs = append(proofs, schema.NewHeadProof(head))
	}
	for _, tree := range s.chain.ListKeptTrees() {
		proofs = append(proofs, &schema.TreeProof{Tree: tree})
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

// gapWarning is the consequence of a plan for which lacksCompleteLog holds.
const gapWarning = "the log of every participant has a gap, whose entries stay in force and cannot be audited"

func hasAllTiles(status *protocol.RecoveryStatus) bool { return !status.LacksTiles }

func (s *survey) lacksCompleteLog() bool { return len(s.selectParticipants(hasAllTiles)) == 0 }

// listSources returns the participants that can serve their whole log, or all if there is none. The log of any other
// may be a liar's snapshot, whose entries nobody supplies.
func (s *survey) listSources() []*member {
	if s.lacksCompleteLog() {
		return s.listParticipants()
	}
	return s.selectParticipants(hasAllTiles)
}

func selectHolders(members []*member, tree schema.Tree) []*member {
	return slices.DeleteFunc(slices.Clone(members), func(m *member) bool { return m.status.LogSize < tree.Size })
}

// findTrees returns the largest of proofs that a source claims to hold, and the largest that a correct source does. Either may be nil.
// With acceptsLoss, the second may instead rest on the word of at most f sources.
func (s *survey) findTrees(proofs []*schema.TreeProof, acceptsLoss bool) (claimed, held *schema.TreeProof) {
	sources := s.listSources()
	for _, proof := range proofs {
		sourceCount := len(selectHolders(sources, proof.Tree))
		if claimed == nil && sourceCount > 0 {
			claimed = proof
		}
		if sourceCount > s.getMaxFaulty() || acceptsLoss && sourceCount == len(sources) && s.mayRestOnFewSources(proof.Tree) {
			return claimed, proof
		}
	}
	return claimed, nil
}

// mayRestOnFewSources reports whether a plan that accepts a loss may keep tree although at most f sources hold it. The others
// never complete their logs if they have a liar's snapshot. None of them may hold more entries than tree.
func (s *survey) mayRestOnFewSources(tree schema.Tree) bool {
	return len(selectHolders(s.listParticipants(), tree)) > s.getMaxFaulty() && len(s.selectHoldersBeforeGap(tree)) == 0
}

// selectHoldersBeforeGap returns the participants that claim entries after tree, although they are no sources.
func (s *survey) selectHoldersBeforeGap(tree schema.Tree) []*member {
	return s.selectParticipants(func(status *protocol.RecoveryStatus) bool {
		return status.LacksTiles && status.SizeBeforeGap > tree.Size
	})
}

// explainUnverifiedEntries says why some entries of kept may be missing from the recovered log, or returns "". Such a plan is not lossless.
func (s *survey) explainUnverifiedEntries(kept schema.Tree) string {
	switch sources := selectHolders(s.listSources(), kept); {
	case s.lacksCompleteLog():
		return gapWarning
	case len(sources) <= s.getMaxFaulty():
		return fmt.Sprintf("only %s claim a log without a gap, so the first %d entries are lost if they withhold them", formatNames(sources), kept.Size)
	default:
		return ""
	}
}

// explainUnconfirmedTree returns the error for a tree that too few participants hold.
func (s *survey) explainUnconfirmedTree(claimed *schema.TreeProof) *Error {
	if claimed == nil {
		return newError(Lagging, nil, "no member holds the log; fill the data directories with `septet log restore`")
	}
	if holders := s.selectHoldersBeforeGap(claimed.Tree); len(holders) > 0 && len(holders) <= s.getMaxFaulty() {
		return newError(Lagging, holders, "%s claim more than the %d entries of any log without a gap; restore a mirror that has them, or use %s",
			formatNames(holders), claimed.Tree.Size, s.formatAbandonFlag(holders))
	}
	claimants := selectHolders(s.listSources(), claimed.Tree)
	return newError(Lagging, claimants, "the log of size %d is claimed only by %s; repeat the command once the others have caught up, "+
		"or use %s if they receive no entries", claimed.Tree.Size, formatNames(claimants), s.formatAbandonFlag(claimants))
}
