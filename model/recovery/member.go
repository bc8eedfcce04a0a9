package main

import "slices"

// This file has the rules of a correct member and of a verifier. Each test of m.variant weakens one of them.

// getQuorums returns the memberships that must each sign l.
func (m *model) getQuorums(l *link) membershipSet {
	switch m.variant {
	case withoutControlQuorum:
		return l.parent.control.membership | l.otherMemberships
	case withoutEndedQuorum:
		return l.control.membership | l.otherMemberships
	default:
		return l.parent.control.membership | l.control.membership | l.otherMemberships
	}
}

// adoptChain stores a complete chain if the member prefers it.
func (m *model) adoptChain(self *member, chain *epoch) bool {
	stored := m.epochs[self.chain]
	if !chain.isPreferredTo(stored) {
		return false
	}
	self.chain = chain.id
	if chain.chainGeneration > stored.chainGeneration {
		recovery := chain
		for !recovery.isRecovery {
			recovery = recovery.parent
		}
		self.executed, self.control = recovery.kept.id, recovery.control.id
	}
	if chain.chainGeneration >= self.generation {
		self.generation, self.promise = chain.chainGeneration, promise{}
	}
	if m.variant == adoptionForgetsMembers && chain.chainGeneration > stored.chainGeneration {
		self.memberships = 0
	}
	if m.variant == erasesAtLink {
		m.eraseSecrets(self, chain.control)
	}
	return true
}

// learnHead lets the member erase what a committed control record has replaced.
func (m *model) learnHead(self *member, head *tree) {
	if chain := m.epochs[self.chain]; head.epoch.chainGeneration == chain.chainGeneration && chain.extends(head.epoch) {
		m.eraseSecrets(self, head.control)
	}
}

func (m *model) eraseSecrets(self *member, control *tree) {
	if control.followsControl(m.trees[self.erasedBefore]) {
		self.erasedBefore = control.id
	}
}

// endPromise lets the member vote again if head proves that no link that it has signed can become complete.
func (m *model) endPromise(self *member, head *tree) bool {
	isAboveLinks := head.size > self.maxSize || m.variant == anyHeadEndsPromise
	// The cosigners of an earlier state version may have recorded no size.
	isRecorded := head.epoch != m.genesis || !m.lacksFirstSizes || m.variant == oldHeadEndsPromise
	if !self.isPromised || head.epoch.id != self.chain || !isAboveLinks || !isRecorded || m.variant == promiseIsPermanent {
		return false
	}
	self.promise = promise{}
	return true
}

func (m *model) mayVote(self *member, index int) bool {
	return m.epochs[self.chain].control.membership.getMembers().contains(index) && (!self.isPromised || m.variant == votesAfterSigning)
}

// executeTree stores what the member must know before it cosigns t.
func (m *model) executeTree(self *member, t *tree) {
	if t.size <= m.trees[self.executed].size {
		return
	}
	self.executed = t.id
	if t.control.size > m.trees[self.control].size && m.variant != controlNotStored {
		self.control = t.control.id
	}
}

// signLink applies the rules for signing l, and reports whether the member signs.
func (m *model) signLink(self *member, k *knowledge, l *link) bool {
	isNewGeneration := l.generation > self.generation || m.variant == signsGenerationTwice && l.generation == self.generation
	if l.parent.id != self.chain || !isNewGeneration || self.memberships&^m.getQuorums(l) != 0 || !m.coversLog(self, l) || !m.isProven(k, l) {
		return false
	}
	updated := *self
	m.executeTree(&updated, l.kept)
	if own := m.trees[updated.control]; l.control != own && l.control.size <= own.size && m.variant != acceptsOlderControl {
		return false
	}
	updated.generation, updated.isPromised, updated.maxSize = l.generation, true, max(self.maxSize, l.maxSize)
	if m.variant == promisesLastSize {
		updated.maxSize = l.maxSize
	}
	if m.replacesMember && m.variant != promisesNoMembers {
		updated.memberships |= l.control.membership
	}
	*self = updated
	return true
}

// coversLog reports whether l keeps or accepts the loss of all that the member has executed.
func (m *model) coversLog(self *member, l *link) bool {
	switch {
	case l.maxSize < l.parent.start.size && m.variant != ignoresEpochStart:
		return false
	case m.lacksFirstSizes && l.parent == m.genesis:
		return l.acceptsLoss || m.variant == losslessWithoutSize
	}
	return m.trees[self.executed].size <= l.maxSize || l.acceptsLoss && m.variant == lossBelowExecutedSize
}

// isProven reports whether the kept tree has a head that the chain retains, or may have execution reports in its generation.
func (m *model) isProven(k *knowledge, l *link) bool {
	switch kept := l.kept; {
	case kept.kind == forgedEntry:
		return m.variant == keepsUnprovenTree
	case kept == m.genesis.start || kept.epoch == l.parent:
		return true
	case !l.parent.extends(kept.epoch):
		return false
	case l.parent.retains(kept):
		return kept == l.parent.kept || slices.Contains(k.heads, kept)
	default:
		return m.variant == acceptsOldReports || m.variant == keepsDroppedHead && slices.Contains(k.heads, kept)
	}
}

// loseData deletes the data directory.
func (m *model) loseData(self *member) {
	switch m.variant {
	case chainInDataDirectory:
		size := m.trees[self.executed].size
		self.chain, self.executed = m.genesis.id, m.genesis.start.id
		for m.trees[self.executed].size < size && m.findNextTree(self) != nil {
			self.executed = m.findNextTree(self).id
		}
	case sizeInDataDirectory:
		self.executed = m.genesis.start.id
	default:
	}
}

// holdsSecrets reports whether the member has not erased its signing key or its share of control.
func (m *model) holdsSecrets(self *member, control *tree) bool {
	return control.followsControl(m.trees[self.erasedBefore])
}
