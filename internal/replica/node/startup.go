package node

import (
	"io"
	"slices"
	"time"

	"github.com/lomafreight/septet/internal/consensus/pbft"
	"github.com/lomafreight/septet/schema"
	"github.com/lomafreight/septet/verify"
)

// helloGrace is how long a replica waits for the remaining members once a quorum has replied.
// Any one of them may hold the only evidence of a rollback.
const helloGrace = 300 * time.Millisecond

// The startup is steps 2 and 3 of the start path: hear from a quorum, then catch up with the
// largest head that any of them proved.
type startup struct {
	*Node
	nonce   schema.Hash
	replied []schema.MemberID
	// graceEnd is zero until a quorum has replied.
	graceEnd time.Duration
	// heard is set when step 2 is over, and requiredSize is then the goal of step 3.
	heard        bool
	requiredSize int64
}

func (s *startup) start() {
	_, err := io.ReadFull(s.config.Random, s.nonce[:])
	s.succeeded(err)
}

func (s *startup) isComplete() bool {
	return s.heard && s.executor.tree.Size >= s.requiredSize && !s.ledger.NeedsSnapshot()
}

// mayFetch reports whether the log may grow. Before step 2 is over that would hide a rollback, and
// the only source may be on a branch that an admin recovery has dropped.
func (s *startup) mayFetch() bool { return s.heard }

func (s *startup) poll() {
	for _, member := range s.peers.list {
		s.sendHello(member)
	}
	s.checkReplies()
}

// sendHello asks a peer that has not replied yet. A late reply can still prove a rollback.
func (s *startup) sendHello(to *peer) {
	if !slices.Contains(s.replied, to.ID) {
		s.peers.send(to.ID, &Hello{Nonce: s.nonce, Epoch: s.chain.Epoch()})
	}
}

func (s *startup) answerHello(from *peer, hello *Hello) {
	if s.isDue(&from.nextHelloReply, pollInterval/2) {
		s.peers.send(from.ID, &HelloReply{
			Nonce:          hello.Nonce,
			HeadUpdate:     *s.buildHeadUpdate(hello.Epoch),
			NewestVote:     s.consensus.getNewestVote(from.ID),
			NewestCosigned: s.committer.newestCosigned[from.ID],
		})
		s.adminRecovery.sendRecords(from)
	}
}

func (s *startup) receiveHelloReply(from *peer, reply *HelloReply) error {
	if reply.Nonce != s.nonce || slices.Contains(s.replied, from.ID) {
		return nil
	}
	if err := s.receiveHeadUpdate(&reply.HeadUpdate); err != nil {
		return ignoreUnknownEpoch(err)
	}
	if s.keys.Learner == nil && s.provesRollback(reply) {
		if !s.succeeded(s.markLearner(from.Name + " holds a signature that this replica has no record of")) {
			return nil
		}
		s.consensus.reconcile()
	}
	s.replied = append(s.replied, from.ID)
	s.checkReplies()
	return nil
}

// provesRollback accepts only signatures under the current key above what is durable here.
// Anything weaker would let a liar demote every replica.
func (s *startup) provesRollback(reply *HelloReply) bool {
	ownKey := schema.PublicKeyOf(s.keys.Signing)
	highWaterMark, err := pbft.ReadHighWaterMark(s.consensus.getRecords())
	if !s.succeeded(err) {
		return false
	}
	return pbft.ProvesRollback(s.chain.GenesisHash(), ownKey, pbft.Ed25519{}, reply.NewestVote, highWaterMark) ||
		slices.ContainsFunc([]*schema.Head{reply.Head, reply.NewestCosigned}, func(head *schema.Head) bool {
			return head != nil && head.Size > s.ledger.Log.Size() && isCosignedBy(s.chain, head, ownKey)
		})
}

func isCosignedBy(chain *verify.Chain, head *schema.Head, key schema.PublicKey) bool {
	membership, err := chain.Membership(head.Seal.Epoch)
	if err != nil {
		return false
	}
	signer := membership.ByKey(key)
	index := slices.IndexFunc(head.Cosignatures, func(c schema.Cosignature) bool { return signer != nil && c.Member == signer.ID })
	return index >= 0 && chain.VerifyCosignature(head.Tree, &head.Seal, head.Cosignatures[index]) == nil
}

// listMissing returns the names of the other members that have not replied.
func (s *startup) listMissing() (missing []string) {
	for _, member := range s.chain.Latest().Members {
		if member.ID != s.peers.self && !slices.Contains(s.replied, member.ID) {
			missing = append(missing, member.Name)
		}
	}
	return missing
}

func (s *startup) checkReplies() {
	latest, missingCount := s.chain.Latest(), len(s.listMissing())
	if s.heard || len(latest.Members)-missingCount < latest.Quorum() {
		return
	}
	if s.graceEnd == 0 {
		s.graceEnd = s.scheduler.Now() + helloGrace
	}
	if missingCount == 0 || s.scheduler.Now() >= s.graceEnd {
		s.heard, s.requiredSize = true, s.committer.getTargetSize()
		s.logger.Info("heard from a quorum", "committed_size", s.requiredSize, "own_size", s.executor.tree.Size)
		s.catchUp.advance()
		s.consensus.reconcile()
	}
}
