package history

import (
	"bytes"
	"errors"
	"fmt"
	"slices"
)

// recoveryStateVersion is the lowest state version after a recovery.
const recoveryStateVersion = 4

// A recoveryPlan holds the fields of a RecoveryPlan that the checker interprets.
type recoveryPlan struct {
	encoded                      []byte
	generation, parentGeneration uint64
	keptSize, lostSize           int64
	replacesRoot                 bool
	next                         *membership
	others                       []*membership
	admins                       admins
	parameters                   parameters
	// revocations are those of the lost entries, which the first slot of the recovery repeats.
	revocations []*request
	// hasAllRevocations is set if those and the plan's pages lack none of the lost entries.
	hasAllRevocations bool
}

func (d *decoder) readRecoveryPlan() *recoveryPlan {
	start := d.input
	var firstRepeatedIndex int64
	if d.readPrefix(0xfd) {
		firstRepeatedIndex = d.readInt64()
	}
	if d.readPrefix(0xfe) {
		d.readFixed(2) // control_source
	}
	d.readVersion()
	p := &recoveryPlan{generation: d.readUnsigned(8), parentGeneration: d.readUnsigned(8)}
	epoch := d.readUnsigned(8)
	p.keptSize, _, p.lostSize, _, p.replacesRoot = d.readInt64(), d.readHash(), d.readInt64(), d.readInt64(), d.readPresence()
	p.next, p.admins, p.parameters = d.readMembersAndAuthority(epoch+1), d.readAdmins(), d.readParameters()
	_, keyState, _ := d.readFixed(2), &decoder{input: d.readBytes(32768)}, d.readInt64()
	if keyState.readVersion(); keyState.readPrefix(0xf9) {
		p.hasAllRevocations = keyState.readInt64() <= p.keptSize || firstRepeatedIndex == p.keptSize
		p.revocations = p.decodeRepeatedRevocations(keyState.readBytes(16384))
	}
	readList(d, 64, func(d *decoder) []byte { return d.readFixed(2 + 32) })
	readList(d, 64, func(d *decoder) []byte { return d.readFixed(2) })
	p.others = readList(d, 2, func(d *decoder) *membership {
		return &membership{epoch: epoch + 1, members: readList(d, 16, (*decoder).readMember)}
	})
	if max(p.keptSize, p.lostSize) > maxTreeSize {
		d.setError(fmt.Errorf("recovery keeps %d of %d entries, expected at most %d", p.keptSize, p.lostSize, maxTreeSize))
	}
	p.encoded = d.getBytesSince(start)
	return p
}

// decodeRepeatedRevocations reads the list of a key state or of a page. The members have checked it, so it returns no error.
func (p *recoveryPlan) decodeRepeatedRevocations(encoded []byte) (revocations []*request) {
	for list := (&decoder{input: encoded}); len(list.input) > 0 && list.err == nil; {
		element := &decoder{input: list.readFixed(int(list.readUnsigned(2)))}
		r := &request{index: element.readInt64(), tag: element.readUnsigned(1)}
		element.readOperation(r)
		if r.index >= p.keptSize && (p.hasAllRevocations || r.tag != tagSetGroup) {
			revocations = append(revocations, r)
		}
	}
	return revocations
}

// repeatRevocations applies those of a recovery whose first slot is s.
func (m *nameModel) repeatRevocations(s slot) {
	if s.recovery == nil || s.entries[0].index != s.recovery.keptSize {
		return
	}
	var paged []*request
	for _, e := range s.entries {
		paged = append(paged, s.recovery.decodeRepeatedRevocations(e.revocations)...)
	}
	for _, lost := range append(paged, s.recovery.revocations...) {
		if repeated := *lost; repeated.tag != tagSetGroup || len(m.grants[repeated.subject].services) > 0 {
			repeated.index = s.size - 1
			m.applyEntry(&repeated, nil, s.seal.age, 0)
		}
	}
}

// getStartSize returns the size of the padded log.
func (p *recoveryPlan) getStartSize() int64 { return max(p.keptSize, p.lostSize) + 2 }

type signedRecovery struct {
	*recoveryPlan
	approvals  []approval
	signatures []cosignature
}

func (d *decoder) readSignedRecovery() *signedRecovery {
	return &signedRecovery{d.readRecoveryPlan(), readList(d, 64, (*decoder).readApproval), readList(d, 64, (*decoder).readCosignature)}
}

// verifyRecovery checks the signatures of the link that ends the epoch of current.
func (c *chain) verifyRecovery(r *signedRecovery, current *membership) error {
	if parent := c.findGeneration(current.epoch); r.parentGeneration != parent || r.generation <= parent {
		return fmt.Errorf("recovery leads from generation %d to %d, expected from %d to a higher one", r.parentGeneration, r.generation, parent)
	}
	approvalMessage, approvalCount := buildMessage("recovery-approval", c.genesisHash, r.encoded), 0
	for _, key := range r.admins.keys {
		if slices.ContainsFunc(r.approvals, func(a approval) bool { return a.key == key && key.verifySignature(approvalMessage, a.signature) }) {
			approvalCount++
		}
	}
	if approvalCount < max(1, r.admins.threshold) {
		return fmt.Errorf("%d admins approve the recovery, expected at least %d", approvalCount, r.admins.threshold)
	}
	message := buildMessage("recovery-link", c.genesisHash, r.encoded)
	memberships := append([]*membership{current, r.next}, r.others...)
	for index, signers := range memberships {
		signerCount := 0
		for _, signer := range signers.members {
			for _, earlier := range slices.Backward(memberships[:index]) {
				if member, isListed := earlier.findMember(signer.id); isListed {
					signer = member
				}
			}
			if slices.ContainsFunc(r.signatures, func(s cosignature) bool {
				return s.memberID == signer.id && signer.key.verifySignature(message, s.signature)
			}) {
				signerCount++
			}
		}
		if signerCount < signers.getQuorum() {
			return fmt.Errorf("%d members of epoch %d have signed the recovery, expected at least %d", signerCount, signers.epoch, signers.getQuorum())
		}
	}
	return nil
}

// findGeneration returns that of the last recovery before epoch, or 0.
func (c *chain) findGeneration(epoch uint64) (generation uint64) {
	for _, r := range c.recoveries {
		if r.next.epoch <= epoch {
			generation = r.generation
		}
	}
	return generation
}

// verifyRecoverySlot requires a link with the plan of s, and that s only pads the log within the range of that plan.
func (c *chain) verifyRecoverySlot(s slot) error {
	switch plan := s.recovery; {
	case !slices.ContainsFunc(c.recoveries, func(r *signedRecovery) bool { return bytes.Equal(r.encoded, plan.encoded) }):
		return fmt.Errorf("the chain has no link for the recovery at index %d", s.entries[0].index)
	case s.entries[0].index < plan.keptSize || s.size > plan.getStartSize() || s.seal.generation != plan.generation:
		return fmt.Errorf("the slot that ends at size %d is not one of recovery %d", s.size, plan.generation)
	case slices.ContainsFunc(s.entries[1:len(s.entries)-1], func(e entry) bool { return e.tag != tagPadding && e.tag != tagHistoryPage }):
		return errors.New("the slot of a recovery holds more than padding")
	default:
		return nil
	}
}
