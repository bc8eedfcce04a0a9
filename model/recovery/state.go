package main

import (
	"cmp"
	"math/bits"
	"slices"
)

// A member is the key directory of one correct member.
type member struct {
	chain objectID
	// executed is the largest tree that the member has executed in the generation of its chain.
	executed objectID
	// control is the tree that has created the stored control record, which the member saw at controlSize.
	control objectID
	// The member has erased the signing keys and the shares that precede these control records.
	keysErasedBefore, sharesErasedBefore objectID
	controlSize                          int8
	// generation is the highest that the member has signed or adopted.
	generation int8
	promise
}

// A promise covers the links above the generation of its chain that a member has signed.
type promise struct {
	isPromised bool
	maxSize    int8
	// memberships holds that of the epoch that each of them starts.
	memberships membershipSet
	// parentGeneration is that of the chain that the last of them ends.
	parentGeneration int8
}

// A certificate lists the correct members that have cosigned a tree or signed a recovery link.
type certificate struct {
	subject objectID
	signers memberSet
}

// completeSigners replaces the signers of a certificate that has its quorums.
const completeSigners = memberSet(0xff)

type state struct {
	members          [memberCount]member
	certificates     [14]certificate
	certificateCount int8
	// proposalCount is the number of recovery links that a correct member has signed.
	proposalCount int8
	// usedGenerations has a bit for each of those links, if the bounds set usesGenerationsOnce.
	usedGenerations uint8
}

func (s *state) listCertificates() []certificate { return s.certificates[:s.certificateCount] }

func (s *state) getSigners(subject objectID) memberSet {
	for _, c := range s.listCertificates() {
		if c.subject == subject {
			return c.signers
		}
	}
	return 0
}

func (s *state) addSignature(subject objectID, index int) {
	position, isFound := slices.BinarySearchFunc(s.listCertificates(), subject, func(c certificate, id objectID) int { return cmp.Compare(c.subject, id) })
	if !isFound {
		s.certificateCount++
		copy(s.certificates[position+1:s.certificateCount], s.certificates[position:])
		s.certificates[position] = certificate{subject: subject}
	}
	s.certificates[position].signers |= 1 << index
}

// hasQuorums reports whether signers has correctCount members of each of the memberships.
func hasQuorums(signers memberSet, memberships membershipSet, correctCount int) bool {
	for _, membership := range []membershipSet{1, 2} {
		if memberships&membership != 0 && bits.OnesCount8(uint8(signers&membership.getMembers())) < correctCount {
			return false
		}
	}
	return true
}

// knowledge is what the complete certificates of a state prove.
type knowledge struct {
	heads  []*tree
	chains []*epoch
}

func (m *model) readKnowledge(s *state, k *knowledge) {
	k.heads, k.chains = k.heads[:0], append(k.chains[:0], m.genesis)
	for _, c := range s.listCertificates() {
		switch head := m.trees[c.subject]; {
		case c.signers != completeSigners:
		case head == nil:
			k.chains = append(k.chains, m.epochs[c.subject])
		default:
			k.heads = append(k.heads, head)
			if head.kind == boundaryEntry {
				k.chains = append(k.chains, m.getNextEpoch(head))
			}
		}
	}
}

// reduceCertificates merges equivalent states: it forgets who has signed a complete certificate, and deletes
// one that can never become complete.
func (m *model) reduceCertificates(s *state) {
	remaining := s.certificates[:0]
	for _, c := range s.listCertificates() {
		if c.signers != completeSigners {
			quorums, possible := m.getPossibleSigners(s, c.subject)
			if hasQuorums(c.signers, quorums, 2) {
				c.signers = completeSigners
			} else if !hasQuorums(c.signers|possible, quorums, 2) {
				continue
			}
		}
		remaining = append(remaining, c)
	}
	s.certificateCount = int8(len(remaining))
	clear(s.certificates[len(remaining):])
}

// getPossibleSigners returns the memberships that must sign subject, and a superset of the members that still may.
func (m *model) getPossibleSigners(s *state, subject objectID) (quorums membershipSet, possible memberSet) {
	head, proposal := m.trees[subject], m.epochs[subject]
	for index, self := range s.members {
		chain := m.epochs[self.chain]
		var maySign bool
		if head != nil {
			maySign = !chain.isPreferredTo(head.epoch)
		} else {
			maySign = !chain.isPreferredTo(proposal.parent) && (self.generation < proposal.generation || m.variant == signsGenerationTwice)
		}
		if maySign || m.variant == chainInDataDirectory {
			possible |= 1 << index
		}
	}
	if head != nil {
		return head.epoch.control.membership, possible
	}
	return m.getQuorums(&proposal.link), possible
}

// listSymmetries returns the renamings of members that the bounds do not distinguish.
func (b bounds) listSymmetries() [][memberCount]int {
	if b.replacesMember {
		return [][memberCount]int{{0, 1, 2, 3}, {1, 0, 2, 3}}
	}
	return [][memberCount]int{{0, 1, 2, 3}, {0, 2, 1, 3}, {1, 0, 2, 3}, {1, 2, 0, 3}, {2, 0, 1, 3}, {2, 1, 0, 3}}
}

func renameMembers(s *state, newIndexes [memberCount]int) state {
	renamed := *s
	for index, self := range s.members {
		renamed.members[newIndexes[index]] = self
	}
	for position, c := range s.listCertificates() {
		if c.signers == completeSigners {
			continue
		}
		renamed.certificates[position].signers = 0
		for index, newIndex := range newIndexes {
			renamed.certificates[position].signers |= c.signers >> index & 1 << newIndex
		}
	}
	return renamed
}
