package main

// A violation names the property that a state breaks.
type violation string

const (
	noViolation      violation = ""
	unorderedChains  violation = "two chains are complete and neither is preferred"
	droppedEpoch     violation = "a preferred chain drops an epoch that has a head"
	silentLoss       violation = "a link drops a head without an accepted loss"
	reusedIndex      violation = "an epoch starts below a dropped head"
	revivedBranch    violation = "a link keeps a tree that its chain has dropped"
	forgedBatch      violation = "a link keeps a batch that was never decided"
	undoneControl    violation = "a link undoes a committed control record"
	blockedRecovery  violation = "the correct members cannot complete a recovery"
	blockedLossless  violation = "the correct members hold every entry and cannot recover without a loss"
	permanentPromise violation = "a member never votes again although the cluster continues"
)

func (m *model) checkState(s *state, k *knowledge) violation {
	for _, chain := range k.chains {
		for _, other := range k.chains {
			if chain != other && !chain.isPreferredTo(other) && !other.isPreferredTo(chain) {
				return unorderedChains
			}
		}
		if chain.isRecovery && chain.kept.kind == forgedEntry {
			return forgedBatch
		}
		if chain.isRecovery && !chain.parent.retains(chain.kept) {
			return revivedBranch
		}
		for _, head := range k.heads {
			if found := m.checkHead(chain, head); found != noViolation {
				return found
			}
		}
	}
	return m.checkLiveness(s, k)
}

// checkHead checks what the last link of chain does to a head. Together with the order of chains, this implies that of
// any two heads one is a prefix of the other, or is dropped by a link that accepts a loss.
func (m *model) checkHead(chain *epoch, head *tree) violation {
	switch {
	case chain.isPreferredTo(head.epoch) && !chain.extends(head.epoch):
		return droppedEpoch
	case !chain.isRecovery || !chain.parent.extends(head.epoch):
		return noViolation
	case chain.parent.retains(head) && !chain.kept.contains(head) && !chain.acceptsLoss:
		return silentLoss
	case chain.maxSize < head.size && (!m.lacksFirstSizes || head.epoch != m.genesis):
		// If no key directory records a size, only the admins can know it.
		return reusedIndex
	case !chain.control.followsControl(head.control):
		return undoneControl
	}
	return noViolation
}

// checkLiveness continues from s with a silent faulty member, a reliable network and no bounds. The correct members
// know only the chains that one of them has stored.
func (m *model) checkLiveness(s *state, k *knowledge) violation {
	members, chain := s.members, m.genesis
	for _, self := range members {
		if stored := m.epochs[self.chain]; stored.isPreferredTo(chain) {
			chain = stored
		}
	}
	l := link{parent: chain, kept: chain.start}
	for index := range m.getMemberCount() {
		self := &members[index]
		m.adoptChain(self, chain)
		for _, head := range k.heads {
			m.endPromise(self, head)
		}
		l.generation, l.otherMemberships = max(l.generation, self.generation+1), l.otherMemberships|self.memberships
		if executed := m.trees[self.executed]; executed.size > l.kept.size {
			l.kept = executed
		}
	}
	// All data directories are lost, and the only mirror is the oldest possible.
	loss := l
	loss.kept, loss.maxSize, loss.acceptsLoss = m.genesis.start, l.kept.size, true
	if !m.hasCompletePlan(members, k, loss) {
		return blockedRecovery
	}
	if m.lacksFirstSizes && chain == m.genesis {
		return noViolation
	}
	if l.maxSize = l.kept.size; !m.hasCompletePlan(members, k, l) {
		return blockedLossless
	}
	return m.checkPromises(members, chain)
}

// hasCompletePlan tries l with the control record of each member that has fetched the kept tree.
func (m *model) hasCompletePlan(members [memberCount]member, k *knowledge, l link) bool {
	for _, source := range members[:m.getMemberCount()] {
		m.executeTree(&source, l.kept)
		l.control, l.controlSize = m.trees[source.control], source.controlSize
		if l.controlSize < l.parent.start.size {
			l.control = l.parent.control
		}
		// A control record above the kept tree is itself a sign of a loss.
		if l.maxSize = max(l.maxSize, l.controlSize); m.completesRecovery(members, k, &l) {
			return true
		}
	}
	return false
}

// completesRecovery reports whether all correct members that l needs sign it, and hold the keys and shares of its epoch.
// They vote in that epoch, since its generation is above every promise.
func (m *model) completesRecovery(members [memberCount]member, k *knowledge, l *link) bool {
	var signers memberSet
	for index := range m.getMemberCount() {
		if self := &members[index]; m.signLink(self, k, l) && m.holdsSecrets(self, l.control) {
			signers |= 1 << index
		}
	}
	return hasQuorums(signers, m.getQuorums(l), 3)
}

// checkPromises requires that an abandoned recovery needs no other one: if the faulty member helps the others to
// commit enough heartbeats, every member votes again.
func (m *model) checkPromises(members [memberCount]member, chain *epoch) violation {
	var voters memberSet
	for index := range members {
		if m.mayVote(&members[index], index) {
			voters |= 1 << index
		}
	}
	if !hasQuorums(voters, chain.control.membership, 2) {
		return noViolation
	}
	laterHead := tree{treeKey: treeKey{epoch: chain}, size: 100}
	for index := range m.getMemberCount() {
		if m.endPromise(&members[index], &laterHead); members[index].isPromised {
			return permanentPromise
		}
	}
	return noViolation
}
