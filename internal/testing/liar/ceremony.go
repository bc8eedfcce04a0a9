package liar

import (
	"slices"
	"time"

	"github.com/lomafreight/septet/internal/base/wire"
	"github.com/lomafreight/septet/internal/consensus/pbft"
	"github.com/lomafreight/septet/internal/crypto/dkg"
	"github.com/lomafreight/septet/internal/net/protocol"
	"github.com/lomafreight/septet/internal/replica/keystore"
	"github.com/lomafreight/septet/internal/state"
	"github.com/lomafreight/septet/schema"
)

// A ceremony payload starts with a version, the ceremony's ID and the tag of its step.
const (
	stepTagOffset = 1 + 8
	dealingTag    = 2
)

// rewriteCeremonySteps passes each of this member's ceremony requests in an outgoing packet through
// rewrite, which returns the payload to sign instead, or nil to leave the request out.
func (l *Liar) rewriteCeremonySteps(p *packet, rewrite func(payload []byte) []byte) (changed bool) {
	rewriteAll := func(requests *[][]byte) {
		var kept [][]byte
		for _, encoded := range *requests {
			rewritten, isKept := l.rewriteCeremonyStep(encoded, rewrite)
			if isKept {
				kept = append(kept, rewritten)
			}
			changed = changed || !slices.Equal(rewritten, encoded)
		}
		*requests = kept
	}
	if proposal, isProposal := p.message.(*pbft.Proposal); isProposal {
		if rewritten := l.rewriteBatch(proposal, func(batch *state.Batch) { rewriteAll(&batch.Requests) }); changed {
			p.message = rewritten
		}
	} else if requests := getRequests(p); requests != nil {
		rewriteAll(requests)
	}
	return changed
}

// rewriteCeremonyStep returns encoded itself unless it is a ceremony request of this member.
func (l *Liar) rewriteCeremonyStep(encoded []byte, rewrite func(payload []byte) []byte) (rewritten []byte, isKept bool) {
	request, err := schema.ParseRequest(encoded)
	if err != nil || request.Author != schema.PublicKeyOf(l.getKey()) {
		return encoded, true
	}
	step, isStep := request.Operation.(*schema.KeyCeremony)
	if !isStep {
		return encoded, true
	}
	payload := rewrite(step.Payload)
	if payload == nil {
		return nil, false
	}
	forged, err := schema.NewRequestInGeneration(l.genesis, request.Generation, l.getKey(), request.Sequence, request.Expiry, &schema.KeyCeremony{Payload: payload})
	if err != nil {
		return encoded, true
	}
	return forged.Marshal(), true
}

func (l *Liar) withholdCeremonyStep(p *packet) bool {
	return l.rewriteCeremonySteps(p, func([]byte) []byte { return nil })
}

// replaceDealing sends the result of forge in place of this member's dealing, or nothing if it is nil.
func (l *Liar) replaceDealing(p *packet, forge func() []byte) bool {
	return l.rewriteCeremonySteps(p, func(payload []byte) []byte {
		if len(payload) > stepTagOffset && payload[stepTagOffset] == dealingTag {
			return forge()
		}
		return payload
	})
}

func (l *Liar) corruptDealing(p *packet) bool { return l.replaceDealing(p, l.forgeDealing) }

// deferDealing withholds this member's dealing until it would be the last.
func (l *Liar) deferDealing(p *packet) bool { return l.replaceDealing(p, l.forgeZeroShareDealing) }

func (l *Liar) submitZeroShareDealing() bool {
	payload, view := l.forgeZeroShareDealing(), l.Node.CommittedView()
	if payload == nil {
		return false
	}
	request, err := schema.NewRequestInGeneration(l.genesis, view.Seal().Generation, l.getKey(), schema.NextSequence(0, view.LogSize()), view.Seal().Age+time.Minute, &schema.KeyCeremony{Payload: payload})
	if err != nil {
		return false
	}
	session := l.Node.NewSession(request.Author, func(protocol.Frame) {})
	session.Handle(protocol.Frame{CallID: 1, Message: &protocol.Submit{Request: request.Marshal()}})
	l.config.Scheduler.After(time.Second, session.Close)
	return true
}

// forgeZeroShareDealing computes its result once for each state of the ceremony. It runs on the node's
// loop, which a computation for each packet and tick would saturate.
func (l *Liar) forgeZeroShareDealing() []byte {
	ceremony := l.Node.CommittedView().Ceremony()
	if ceremony == nil {
		return nil
	}
	if ceremony == l.memory.zeroShareCeremony {
		return l.memory.zeroShareDealing
	}
	keys, err := keystore.Open(l.config.KeyDirectory, l.config.Random)
	if err != nil {
		return nil
	}
	l.memory.zeroShareCeremony, l.memory.zeroShareDealing = ceremony, dkg.ForgeZeroShareDealing(l.directory.Self, &keys.Threshold, ceremony)
	return l.memory.zeroShareDealing
}

// forgeDealing returns a dealing that passes every public check, or nil. It encrypts the shares of
// the first and the last recipient to each other's keys, so only a complaint exposes it.
func (l *Liar) forgeDealing() []byte {
	view := l.Node.CommittedView()
	ceremony := view.Ceremony()
	keys, err := keystore.Open(l.config.KeyDirectory, l.config.Random)
	if ceremony == nil || err != nil {
		return nil
	}
	blank, err := dkg.NewCeremony(ceremony.ID, ceremony.Genesis, ceremony.Recipients, ceremony.Previous, ceremony.Roots)
	if err != nil {
		return nil
	}
	// The encoding of a blank ceremony ends with an empty key list per recipient and three empty lists.
	encoded, recipientCount := wire.Marshal(ceremony), len(ceremony.Recipients)
	keyLists := encoded[len(wire.Marshal(blank))-recipientCount-3:]
	listLength := 1 + 32*int(keyLists[0])
	if len(keyLists) < recipientCount*listLength {
		return nil
	}
	first, last := keyLists[:listLength], keyLists[(recipientCount-1)*listLength:]
	for i := range first {
		first[i], last[i] = last[i], first[i]
	}
	swapped := new(dkg.Ceremony)
	if wire.Unmarshal(encoded, swapped) != nil {
		return nil
	}
	step, _ := dkg.ComputeStep(l.directory.Self, &keys.Threshold, view.Sharing(), swapped, l.config.Random) // an error leaves Payload nil
	return step.Payload
}
