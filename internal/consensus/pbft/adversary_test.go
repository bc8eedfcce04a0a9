package pbft

import (
	"slices"

	"github.com/lomafreight/septet/schema"
)

// An adversary controls the faulty nodes of a cluster. They run the real Core, and it rewrites
// their messages per recipient and signs with their keys.
type adversary struct {
	*cluster
	// attackRate is the probability that a message is altered.
	attackRate float64
	// favored is the bitmap of members that get the other payload of an equivocation.
	favored uint64
	history [][]byte
}

func (c *cluster) signAs(id schema.MemberID, statement Statement) Vote {
	vote := Vote{statement, Endorsement{Member: id, Serial: 1}}
	vote.Sign(testGenesis, c.getNode(id).config.Signer)
	return vote
}

// voteForEverything makes the faulty members prepare and commit, to some recipients, whatever a
// correct member has prepared. That lets single members decide what the others never see.
func (a *adversary) voteForEverything(n *node, ready Ready) {
	for _, accepted := range ready.Accepted {
		for _, faulty := range a.nodes[:len(a.members)] {
			if !faulty.isFaulty || n.isFaulty || a.random.Float64() >= a.attackRate {
				continue
			}
			for _, phase := range []Phase{PhasePrepare, PhaseCommit} {
				vote := a.signAs(faulty.config.Self, Statement{phase, testEpoch, accepted.View, accepted.Slot, accepted.Digest})
				a.transmit(faulty, n.config.Self, EncodeMessage(testEpoch, &vote))
			}
		}
	}
}

func (a *adversary) rewriteMessage(from *node, to schema.MemberID, data []byte) [][]byte {
	if a.random.Float64() >= a.attackRate {
		return [][]byte{data}
	}
	envelope, _ := DecodeMessage(data)
	if _, isEcho := envelope.Message.(*Echo); !isEcho {
		a.history = append(a.history, data)
	}
	switch choice := a.random.IntN(100); {
	case choice == 0:
		corrupted := slices.Clone(data)
		corrupted[a.random.IntN(len(data))] ^= 1 << a.random.IntN(8)
		return [][]byte{corrupted}
	case choice < 6 && len(a.history) > 0:
		return [][]byte{a.history[a.random.IntN(len(a.history))], data}
	case choice < 16:
		return nil
	}
	if !a.alterMessage(from.config.Self, to, envelope.Message) {
		return nil
	}
	return [][]byte{EncodeMessage(testEpoch, envelope.Message)}
}

// alterMessage reports whether message is still to be sent.
func (a *adversary) alterMessage(from, to schema.MemberID, message Message) bool {
	isFavored := a.favored>>to&1 == 1
	switch message := message.(type) {
	case *Proposal:
		if isFavored {
			message.Payload = append([]byte([]string{"other ", "other ", "invalid "}[a.random.IntN(3)]), message.Payload...)
			message.Vote.Digest = HashPayload(message.Payload)
			message.Vote = a.signAs(from, message.Vote.Statement)
		}
	case *Vote:
		return !isFavored
	case *Status:
		if isFavored {
			complaint := a.signAs(from, Statement{Phase: PhaseComplaint, Epoch: testEpoch, View: message.View})
			message.Complaint = &complaint
		}
	case *Certificate:
		if a.random.IntN(2) == 0 {
			a.forgeCertificate(from, message)
		}
	case *ViewChange:
		a.alterViewChange(message)
	case *NewView:
		a.alterNewView(from, message)
	case *Checkpoint:
		message.Slot += a.random.Uint64N(3)
	case *PayloadReply:
		message.Payload = []byte("other")
	}
	return true
}

// forgeCertificate names the null batch, with signatures that are stale or all by one member.
func (a *adversary) forgeCertificate(from schema.MemberID, certificate *Certificate) {
	certificate.Digest = nullDigest
	if a.random.IntN(2) == 0 {
		for i := range certificate.Endorsements {
			certificate.Endorsements[i] = a.signAs(from, certificate.Statement).Endorsement
		}
	}
}

func (a *adversary) alterViewChange(viewChange *ViewChange) {
	vote := &viewChange.Vote
	switch a.random.IntN(6) {
	case 0:
		vote.Slot, viewChange.Prepared = vote.Slot+1+a.random.Uint64N(8), nil
	case 1:
		vote.Slot, viewChange.Proof, viewChange.Prepared = a.nodes[0].config.StartSlot, nil, nil
	case 2:
		for i := range viewChange.Prepared {
			viewChange.Prepared[i].View = vote.View - 1
			a.forgeCertificate(vote.Member, &viewChange.Prepared[i])
		}
	default:
		viewChange.Prepared = nil
	}
	vote.Digest = viewChange.HashBody()
	*vote = a.signAs(vote.Member, vote.Statement)
}

func (a *adversary) alterNewView(from schema.MemberID, newView *NewView) {
	if newView.Vote.Member != from {
		return
	}
	choice := a.random.IntN(6)
	for i := range newView.ViewChanges {
		switch viewChange := &newView.ViewChanges[i]; {
		case choice == 0:
			viewChange.Prepared = nil
		case choice == 1:
			*viewChange = newView.ViewChanges[0]
		case a.getNode(viewChange.Vote.Member).isFaulty:
			a.alterViewChange(viewChange)
		}
	}
	newView.Vote.Digest = newView.HashBody()
	newView.Vote = a.signAs(from, newView.Vote.Statement)
}
