package main

import (
	"fmt"
	"slices"
)

// A step is one action of a correct member.
type step struct {
	member  int
	action  string
	subject objectID
}

func (m *model) describeStep(s step) string {
	description := fmt.Sprintf("%c %s", 'a'+s.member, s.action)
	if t := m.trees[s.subject]; t != nil {
		return fmt.Sprintf("%s %q in %s", description, t, t.epoch)
	}
	return fmt.Sprintf("%s %s", description, m.epochs[s.subject])
}

// visitSuccessors calls visit for each step that is possible in s.
func (m *model) visitSuccessors(s *state, k *knowledge, visit func(step, *state)) {
	next := *s
	for index := range m.getMemberCount() {
		self, chain := &next.members[index], m.epochs[s.members[index].chain]
		finishStep := func(action string, subject objectID) {
			m.reduceCertificates(&next)
			m.learnHeads(&next)
			visit(step{index, action, subject}, &next)
			next = *s
		}
		for _, offered := range k.chains {
			if m.adoptChain(self, offered) {
				finishStep("adopts", offered.id)
			}
		}
		for _, head := range k.heads {
			if m.endPromise(self, head) {
				finishStep("ends its promise on the head", head.id)
			}
		}
		if t := m.findNextTree(self); t != nil && m.mayVote(self, index) && m.mayBeDecided(s, t) {
			m.executeTree(self, t)
			next.addSignature(t.id, index)
			finishStep("cosigns", t.id)
		}
		if m.loseData(self); *self != s.members[index] {
			finishStep("loses its data in", chain.id)
		}
		for _, proposal := range m.listProposals(chain) {
			isNew := s.getSigners(proposal.id) == 0
			if isNew && (s.proposalCount == m.proposalCount || s.usedGenerations>>proposal.generation&1 == 1 || !m.isReported(s, &proposal.link)) || !m.getQuorums(&proposal.link).getMembers().contains(index) || !m.signLink(self, k, &proposal.link) {
				continue
			}
			if isNew {
				next.proposalCount++
			}
			if m.usesGenerationsOnce {
				next.usedGenerations |= 1 << proposal.generation
			}
			next.addSignature(proposal.id, index)
			finishStep("signs", proposal.id)
		}
	}
}

func (m *model) getMemberCount() int {
	if m.replacesMember {
		return memberCount
	}
	return memberCount - 1
}

// findNextTree returns the tree that the member would cosign next, or nil at the end of its epoch.
func (m *model) findNextTree(self *member) *tree {
	for _, t := range m.epochs[self.chain].trees {
		if t.size > m.trees[self.executed].size {
			return t
		}
	}
	return nil
}

// mayBeDecided reports whether enough members have voted in the generation of t. Each of them has cosigned its start.
func (m *model) mayBeDecided(s *state, t *tree) bool {
	e := t.epoch
	return !e.isRecovery || t == e.start || s.getSigners(e.start.id) == completeSigners
}

// isReported is all that the planner guarantees: a correct member of the parent chain has stored the control record of l with its
// size, or has had it earlier.
func (m *model) isReported(s *state, l *link) bool {
	if m.listsOnlyPromisedMembers && !slices.ContainsFunc(s.members[:], func(self member) bool { return self.chain == l.parent.id && l.otherMemberships&^self.memberships == 0 }) {
		return false
	}
	if l.parent.control.followsControl(l.control) && l.controlSize == l.control.size {
		return true
	}
	return slices.ContainsFunc(s.members[:], func(self member) bool {
		stored := m.trees[self.control]
		return self.chain == l.parent.id && (stored == l.control && l.controlSize == self.controlSize ||
			stored.followsControl(l.control) && l.controlSize == max(l.control.size, l.parent.getLastRecovery().start.size) && l.control.followsControl(l.parent.control))
	})
}

// learnHeads lets each member erase as early as it may, which is the worst case for liveness.
func (m *model) learnHeads(s *state) {
	for _, c := range s.listCertificates() {
		if head := m.trees[c.subject]; head != nil && c.signers == completeSigners {
			for index := range m.getMemberCount() {
				m.learnHead(&s.members[index], head)
			}
		}
	}
}

// listProposals returns each recovery link on parent that the admins may sign, valid or not.
func (m *model) listProposals(parent *epoch) []*epoch {
	if parent.proposals != nil || parent.depth == m.linkCount {
		return parent.proposals
	}
	keptTrees := []*tree{m.genesis.start, m.appendEntry(parent.start, forgedEntry, parent)}
	controls := []*tree{m.genesis.start}
	largestSize := parent.start.size
	for e := parent; e != nil; e = e.parent {
		keptTrees = append(keptTrees, e.trees...)
		for _, t := range e.trees {
			if e.chainGeneration == parent.chainGeneration || t.kind == boundaryEntry {
				largestSize = max(largestSize, t.size)
			}
			if !slices.Contains(controls, t.control) {
				controls = append(controls, t.control)
			}
		}
	}
	l := link{parent: parent}
	for l.generation = parent.chainGeneration + 1; l.generation <= m.generationCount; l.generation++ {
		for _, l.kept = range keptTrees {
			for l.maxSize = l.kept.size; l.maxSize <= max(largestSize, l.kept.size); l.maxSize++ {
				// A loss without padding differs from a lossless link only for a member that has recorded no size.
				l.acceptsLoss = l.maxSize > l.kept.size
				if m.keepsNothing && (l.kept != m.genesis.start || l.maxSize != largestSize) {
					continue
				}
				m.addProposals(l, controls)
				if !l.acceptsLoss && m.lacksFirstSizes {
					l.acceptsLoss = true
					m.addProposals(l, controls)
				}
			}
		}
	}
	return parent.proposals
}

func (m *model) addProposals(l link, controls []*tree) {
	for _, l.control = range controls {
		for l.controlSize = 0; l.controlSize <= l.maxSize; l.controlSize++ {
			if l.controlSize == l.control.size || l.controlSize == l.parent.getLastRecovery().start.size || l.controlSize == l.parent.controlSize {
				l.otherMemberships = 0
				l.parent.proposals = append(l.parent.proposals, m.getEpoch(l))
				// No promise names another membership before the second generation.
				if l.otherMemberships = bothMemberships &^ l.getMemberships(); m.replacesMember && l.otherMemberships != 0 && l.generation > 1 {
					l.parent.proposals = append(l.parent.proposals, m.getEpoch(l))
				}
			}
		}
	}
}
