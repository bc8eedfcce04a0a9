package main

import (
	"hash/maphash"
	"math"
	"slices"
)

type result struct {
	violation  violation
	stateCount int
	// trace is a shortest execution that leads to the violation.
	trace []string
}

// search visits every reachable state breadth first. It identifies a state by a 64-bit hash, so among ten million states it
// skips one with a probability of 3e-6.
func (m *model) search() result {
	seed, symmetries := maphash.MakeSeed(), m.listSymmetries()
	hashState := func(s *state) uint64 {
		smallest := uint64(math.MaxUint64)
		for _, symmetry := range symmetries {
			smallest = min(smallest, maphash.Comparable(seed, packState(renameMembers(s, symmetry))))
		}
		return smallest
	}
	var initial state
	for index := range initial.members {
		initial.members[index] = member{executed: m.genesis.start.id, control: m.genesis.start.id, keysErasedBefore: m.genesis.start.id, sharesErasedBefore: m.genesis.start.id}
	}
	initialHash := hashState(&initial)
	predecessors := map[uint64]uint64{initialHash: initialHash}
	var k knowledge
	for level := []state{initial}; len(level) > 0; {
		var nextLevel []state
		for position := range level {
			s := &level[position]
			hash := hashState(s)
			m.readKnowledge(s, &k)
			if found := m.checkState(s, &k); found != noViolation {
				var path []uint64
				for ; hash != initialHash; hash = predecessors[hash] {
					path = append(path, hash)
				}
				slices.Reverse(path)
				return result{found, len(predecessors), m.describePath(initial, path, hashState)}
			}
			m.visitSuccessors(s, &k, func(_ step, next *state) {
				nextHash := hashState(next)
				if _, isVisited := predecessors[nextHash]; !isVisited {
					predecessors[nextHash], nextLevel = hash, append(nextLevel, *next)
				}
			})
		}
		level = nextLevel
	}
	return result{stateCount: len(predecessors)}
}

// packState copies s to memory without padding, which hashes in one call.
func packState(s state) (packed [memberCount*8 + len(state{}.certificates)*2 + 1]uint16) {
	words := append(packed[:0], uint16(s.usedGenerations)<<8|uint16(s.proposalCount))
	for _, self := range s.members {
		flags := uint16(self.parentGeneration)<<3 | uint16(self.memberships)<<1
		if self.isPromised {
			flags |= 1
		}
		words = append(words, uint16(self.chain), uint16(self.executed), uint16(self.control), uint16(self.keysErasedBefore), uint16(self.sharesErasedBefore),
			uint16(self.generation)<<8|uint16(self.maxSize), uint16(self.controlSize), flags)
	}
	for _, c := range s.listCertificates() {
		words = append(words, uint16(c.subject), uint16(c.signers))
	}
	return packed
}

// describePath finds the steps that lead from s through the states with the hashes in path.
func (m *model) describePath(s state, path []uint64, hashState func(*state) uint64) (trace []string) {
	var k knowledge
	for _, hash := range path {
		var taken step
		current := s
		m.readKnowledge(&current, &k)
		m.visitSuccessors(&current, &k, func(candidate step, next *state) {
			if hashState(next) == hash {
				taken, s = candidate, *next
			}
		})
		trace = append(trace, m.describeStep(taken))
	}
	return trace
}
