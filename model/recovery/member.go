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
	case withoutOtherQuorum:
		return l.parent.control.membership | l.control.membership
	default:
		return l.getMemberships()
	}
}

// adoptChain stores a complete chain if the member prefers it, and erases the signing keys that an ordinary link replaces.
func (m *model) adoptChain(self *member, chain *epoch) bool {
	stored := m.epochs[self.chain]
	if !chain.isPreferredTo(stored) {
		return false
	}
	self.chain = chain.id
	if chain.chainGeneration >= self.generation {
		self.generation, self.promise = chain.chainGeneration, promise{}
	}
	if chain.chainGeneration > stored.chainGeneration {
		recovery := chain.getLastRecovery()
		self.executed, self.control, self.controlSize = recovery.kept.id, recovery.control.id, recovery.controlSize
		if m.variant == adoptionForgetsMembers {
			self.memberships = 0
		}
	}
	if !chain.isRecovery || m.variant == erasesKeysAtLink {
		m.eraseBefore(&self.keysErasedBefore, chain.control.boundary)
	}
	if m.variant == erasesSharesAtLink {
		m.eraseBefore(&self.sharesErasedBefore, chain.control)
	}
	return true
}

// learnHead lets the member erase the signing keys and the shares that a committed control record has replaced.
func (m *model) learnHead(self *member, head *tree) {
	if chain := m.epochs[self.chain]; head.epoch.chainGeneration == chain.chainGeneration && chain.extends(head.epoch) {
		m.eraseBefore(&self.sharesErasedBefore, head.control)
		m.eraseBefore(&self.keysErasedBefore, chain.control.boundary)
	}
}

func (m *model) eraseBefore(erasedBefore *objectID, control *tree) {
	if control.followsControl(m.trees[*erasedBefore]) {
		*erasedBefore = control.id
	}
}

// endPromise lets the member vote again if head proves that no link that it has signed can become complete.
func (m *model) endPromise(self *member, head *tree) bool {
	isProof := head.size > self.maxSize || m.variant == anyHeadEndsPromise || head.epoch.chainGeneration > self.parentGeneration
	// The cosigners of an earlier state version may have recorded no size.
	isRecorded := head.epoch != m.genesis || !m.lacksFirstSizes || m.variant == oldHeadEndsPromise
	if chain := m.epochs[self.chain]; !self.isPromised || !chain.extends(head.epoch) || head.epoch.chainGeneration != chain.chainGeneration ||
		!isProof || !isRecorded || m.variant == promiseIsPermanent {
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
	recovery := m.epochs[self.chain].getLastRecovery()
	if t.size < recovery.start.size || m.variant == controlNotStored {
		return
	}
	size := max(t.control.size, recovery.start.size)
	if t.size > self.controlSize && (t.control.id != self.control || self.controlSize < recovery.start.size) {
		self.control, self.controlSize = t.control.id, max(size, self.controlSize+1)
	}
}

// signLink applies the rules for signing l, and reports whether the member signs.
func (m *model) signLink(self *member, k *knowledge, l *link) bool {
	isNewGeneration := l.generation > self.generation || m.variant == signsGenerationTwice && l.generation == self.generation
	if l.parent.id != self.chain || !isNewGeneration || self.memberships&^l.getMemberships() != 0 || !m.coversLog(self, l) || !m.isProven(k, l) {
		return false
	}
	updated := *self
	if m.executeTree(&updated, l.kept); !m.acceptsControl(&updated, l) {
		return false
	}
	updated.generation = l.generation
	updated.promise = promise{true, max(self.maxSize, l.maxSize), self.memberships, l.parent.chainGeneration}
	if m.variant != promisesNoMembers && (m.variant != promisesOnlyChangedMembers || l.changesMembers()) {
		updated.memberships |= l.control.membership
	}
	if m.variant == promisesLastSize {
		updated.maxSize = l.maxSize
	}
	*self = updated
	return true
}

// getMemberships returns the memberships that l names.
func (l *link) getMemberships() membershipSet {
	return l.parent.control.membership | l.control.membership | l.otherMemberships
}

func (l *link) changesMembers() bool { return l.control.boundary != l.parent.control.boundary }

func (m *model) acceptsControl(self *member, l *link) bool {
	own := m.trees[self.control]
	// A member that has not executed the last boundary takes the members from its link.
	if self.controlSize < l.parent.start.size && own.boundary != l.parent.control.boundary {
		own = l.parent.control
	}
	return l.control == own || m.variant == acceptsOlderControl ||
		l.controlSize >= self.controlSize && (l.controlSize >= l.parent.start.size || !l.changesMembers())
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
	return control.followsControl(m.trees[self.keysErasedBefore]) && control.followsControl(m.trees[self.sharesErasedBefore])
}
