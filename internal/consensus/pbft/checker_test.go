package pbft

import (
	"math/bits"

	"github.com/lomafreight/septet/internal/base/quorum"
	"github.com/lomafreight/septet/schema"
)

// A checker asserts the package's invariants on the output of correct nodes.
type checker struct {
	cluster *cluster
	// decided also holds the digests that could be decided if every faulty member voted for them.
	decided         map[uint64]schema.Hash
	lastDecidedSlot uint64
	committers      map[Statement]uint
	signed          map[voteKey]schema.Hash
	authentic       map[Vote]bool
	newestVotes     map[schema.MemberID]Vote
}

type voteKey struct {
	member     schema.MemberID
	phase      Phase
	view, slot uint64
}

func newChecker(c *cluster) checker {
	return checker{
		cluster: c, decided: map[uint64]schema.Hash{}, committers: map[Statement]uint{},
		signed: map[voteKey]schema.Hash{}, newestVotes: map[schema.MemberID]Vote{}, authentic: map[Vote]bool{},
	}
}

func (k *checker) failf(n *node, format string, arguments ...any) {
	k.cluster.t.Helper()
	k.cluster.t.Fatalf("at %v member %d "+format, append([]any{k.cluster.now, n.config.Self}, arguments...)...)
}

func (k *checker) checkReady(n *node, ready Ready) {
	if n.isFaulty {
		return
	}
	for _, decision := range ready.Decisions {
		if decision.Slot <= n.lastDecision || decision.Slot > n.executed+1 && decision.Slot != n.lastDecision+1 {
			k.failf(n, "decided slot %d after slot %d, having executed slot %d", decision.Slot, n.lastDecision, n.executed)
		}
		if HashPayload(decision.Payload) != decision.Digest || validatePayload(0, decision) != nil {
			k.failf(n, "decided the invalid payload %q", decision.Payload)
		}
		n.lastDecision = decision.Slot
		k.recordDecision(n, decision.Slot, decision.Digest)
	}
	var previous *byte
	for _, message := range ready.Messages {
		if &message.Data[0] == previous {
			continue // the same broadcast
		}
		previous = &message.Data[0]
		envelope, err := DecodeMessage(message.Data)
		if err != nil {
			k.failf(n, "sent a malformed message: %v", err)
		}
		for _, vote := range listVotes(envelope.Message) {
			// A relayed NewView may hold forged certificates that its plan does not select.
			if vote.Member == n.config.Self && vote.Phase != PhaseComplaint && k.isAuthentic(&vote) {
				k.checkOwnVote(n, vote)
			}
		}
	}
	for _, evidence := range ready.Equivocations {
		accused := k.cluster.getNode(evidence.First.Member)
		key := k.cluster.members[evidence.First.Member-1].Key
		if err := evidence.Verify(testGenesis, key, n.config.Signer); err != nil || !accused.isFaulty {
			k.failf(n, "falsely accused member %d: %v", evidence.First.Member, err)
		}
	}
	k.checkBounds(n)
}

func (k *checker) isAuthentic(vote *Vote) bool {
	if k.authentic[*vote] {
		return true
	}
	signer := k.cluster.getNode(vote.Member).config.Signer
	if _, ok := signer.(hashSigner); ok {
		signer = hashSigner{} // leaves the node's verifyCount alone
	}
	k.authentic[*vote] = vote.Verify(testGenesis, k.cluster.members[vote.Member-1].Key, signer)
	return k.authentic[*vote]
}

func (k *checker) checkBounds(n *node) {
	if len(n.core.slots) > SlotCapacity || len(n.core.wal.held) > 2*SlotCapacity+2 {
		k.failf(n, "holds %d slots and %d unreleased votes", len(n.core.slots), len(n.core.wal.held))
	}
	for _, s := range n.core.slots {
		if len(s.payloads) > 4+len(n.core.view.collected) {
			k.failf(n, "holds %d payloads in slot %d", len(s.payloads), s.number)
		}
	}
}

func (k *checker) recordDecision(n *node, slot uint64, digest schema.Hash) {
	if other, ok := k.decided[slot]; ok && other != digest {
		k.failf(n, "forked slot %d: %v and %v", slot, digest, other)
	}
	k.decided[slot], k.lastDecidedSlot = digest, max(k.lastDecidedSlot, slot)
}

func (k *checker) checkOwnVote(n *node, vote Vote) {
	if vote.Serial == 0 || vote.Serial > n.durableSerial {
		k.failf(n, "sent a %v with serial %d, durable serial is %d", vote.Phase, vote.Serial, n.durableSerial)
	}
	if vote.Serial > k.newestVotes[vote.Member].Serial {
		k.newestVotes[vote.Member] = vote
	}
	key := voteKey{vote.Member, vote.Phase, vote.View, vote.Slot}
	if vote.Phase > PhaseCommit {
		key.slot = 0
	}
	if other, ok := k.signed[key]; ok && other != vote.Digest {
		k.failf(n, "equivocated: %+v", key)
	}
	k.signed[key] = vote.Digest
	if decided, ok := k.decided[vote.Slot]; vote.Phase == PhaseCommit && (!ok || decided != vote.Digest) {
		committers := k.committers[vote.Statement] | 1<<vote.Member
		k.committers[vote.Statement] = committers
		for _, other := range k.cluster.nodes {
			if other.isFaulty {
				committers |= 1 << other.config.Self
			}
		}
		if bits.OnesCount(committers) >= quorum.Size(len(k.cluster.members)) {
			k.recordDecision(n, vote.Slot, vote.Digest)
		}
	}
}

// checkNoRollback asserts that no vote that n ever sent is above the high-water mark of its WAL.
func (k *checker) checkNoRollback(n *node) {
	if newest := k.newestVotes[n.config.Self]; !n.isFaulty && newest.Serial > n.durableSerial {
		k.failf(n, "restarted at high-water mark %d after sending serial %d", n.durableSerial, newest.Serial)
	}
}

// listVotes returns every signed vote inside message.
func listVotes(message Message) (votes []Vote) {
	switch message := message.(type) {
	case *Vote:
		votes = append(votes, *message)
	case *Proposal:
		votes = append(votes, message.Vote)
	case *Certificate:
		for _, endorsement := range message.Endorsements {
			votes = append(votes, Vote{message.Statement, endorsement})
		}
	case *ViewChange:
		votes = append(votes, message.Vote)
		for i := range message.Prepared {
			votes = append(votes, listVotes(&message.Prepared[i])...)
		}
	case *NewView:
		votes = append(votes, message.Vote)
		for i := range message.ViewChanges {
			votes = append(votes, listVotes(&message.ViewChanges[i])...)
		}
	}
	return votes
}
