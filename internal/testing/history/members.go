package history

import (
	"fmt"
	"slices"
)

// A memberModel checks that log entries account for every difference between memberships.
type memberModel struct {
	chain *chain
	// pendingChange is the latest ChangeMembership that has not activated.
	pendingChange *request
	usedKeys      map[publicKey]bool
}

func newMemberModel(c *chain) *memberModel {
	m := &memberModel{chain: c, pendingChange: new(request), usedKeys: map[publicKey]bool{}}
	for _, member := range c.memberships[0].members {
		m.usedKeys[member.key] = true
	}
	return m
}

// applySlot checks the membership after slot. That of a recovery needs no entries, since a quorum has signed it.
func (m *memberModel) applySlot(slot slot) error {
	if slot.recovery != nil {
		for _, member := range slot.recovery.next.members {
			m.usedKeys[member.key] = true
		}
		return m.chain.verifyRecoverySlot(slot)
	}
	size, requests, s := slot.size, slot.requests, slot.seal
	for _, r := range requests {
		if r.tag == tagChangeMembership {
			m.pendingChange = r
		}
	}
	current, next := m.chain.memberships[m.chain.findEpoch(size)], m.chain.findNextMembership(slot)
	if s.epoch != current.epoch {
		return fmt.Errorf("seal at index %d has epoch %d, expected %d", size-1, s.epoch, current.epoch)
	}
	if s.membershipDigest != m.chain.hashMembership(next) {
		if current == m.chain.getLatest() {
			return nil // The boundary that follows the last recorded chain; no later head can be verified.
		}
		return fmt.Errorf("seal at index %d does not have the membership digest of epoch %d", size-1, next.epoch)
	}
	for _, previous := range current.members {
		if _, remains := next.findMember(previous.id); !remains && !slices.Contains(m.pendingChange.removed, previous.name) {
			return fmt.Errorf("epoch %d removes %s without a log entry", next.epoch, previous.name)
		}
	}
	for _, actual := range next.members {
		previous, remains := current.findMember(actual.id)
		expected := m.applyRequests(previous, requests)
		if !remains {
			for _, added := range m.pendingChange.added {
				added.id = actual.id
				if added.name == actual.name {
					expected = added
				}
			}
		}
		if actual != expected {
			return fmt.Errorf("after index %d, %s has key %x and address %q, expected %x and %q from the entries",
				size-1, actual.name, actual.key, actual.address, expected.key, expected.address)
		}
		if actual.key != previous.key && m.usedKeys[actual.key] {
			return fmt.Errorf("epoch %d gives %s the earlier key %x", next.epoch, actual.name, actual.key)
		}
		m.usedKeys[actual.key] = true
	}
	return nil
}

// applyRequests returns target after its address changes and its correctly signed rotations.
func (m *memberModel) applyRequests(target member, requests []*request) member {
	for _, r := range requests {
		if r.tag == tagSetMemberAddress && r.subject == target.name {
			target.address = r.address
		}
		if r.tag != tagRotateSigningKey || r.author != target.key {
			continue
		}
		id := hashMessage("request", m.chain.genesisHash, r.body)
		message := buildMessage("request-id", m.chain.genesisHash, id[:])
		isApproval := func(a approval) bool { return a.key == r.key && a.key.verifySignature(message, a.signature) }
		if r.isSignedByAuthor(m.chain.genesisHash) && slices.ContainsFunc(r.approvals, isApproval) {
			target.key = r.key
		}
	}
	return target
}
