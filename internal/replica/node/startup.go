package node

import (
	"fmt"
	"io"
	"slices"
	"strings"
	"time"

	"github.com/lomafreight/septet/internal/consensus/pbft"
	"github.com/lomafreight/septet/internal/replica/commit"
	"github.com/lomafreight/septet/internal/replica/env"
	"github.com/lomafreight/septet/internal/replica/keystore"
	"github.com/lomafreight/septet/internal/replica/ordering"
	"github.com/lomafreight/septet/internal/replica/peermsg"
	"github.com/lomafreight/septet/internal/replica/peers"
	"github.com/lomafreight/septet/schema"
	"github.com/lomafreight/septet/verify"
)

// helloGrace is how long a replica waits for the remaining members once a quorum has replied.
// Any one of them may hold the only evidence of a rollback.
const helloGrace = 300 * time.Millisecond

// The startup is steps 2 and 3 of the start path: hear from a quorum, then catch up with the
// largest head that any of them proved.
type startup struct {
	env.Env
	keys              *keystore.Store
	peers             *peers.Table
	executor          *ordering.Executor
	consensus         *ordering.Consensus
	committer         *commit.Committer
	receiveHeadUpdate func(*peermsg.HeadUpdate) error
	markLearner       func(cause string) error
	// getDroppedSize returns the size up to which this replica may have cosigned a tree that it knows to be lost.
	getDroppedSize func() int64
	// onHeard is called at the end of step 2.
	onHeard func()

	nonce   schema.Hash
	replied []schema.MemberID
	// graceEnd is zero until a quorum has replied.
	graceEnd time.Duration
	// heard is set when step 2 is over, and requiredSize is then the goal of step 3.
	heard        bool
	requiredSize int64
	// hasLaterVotes is set while the WAL holds votes of a later epoch than the chain.
	hasLaterVotes bool
}

func (s *startup) drawNonce() {
	_, err := io.ReadFull(s.Random, s.nonce[:])
	s.StopOnError(err)
}

func (s *startup) isComplete() bool {
	return s.heard && s.executor.GetSize() >= s.requiredSize && !s.Ledger.NeedsSnapshot() && !s.hasLaterVotes
}

// observeChain must follow each change of the chain. If both directories have lost the link to an epoch in which the
// replica has voted, a quorum of such members would otherwise resume an epoch that has ended.
func (s *startup) observeChain() {
	hasLaterVotes, err := pbft.HasLaterEpoch(s.consensus.GetRecords(), s.GetChain().Epoch())
	s.hasLaterVotes = hasLaterVotes
	s.StopOnError(err)
}

// limitRequiredSize lowers the goal of step 3 when an admin recovery has dropped it.
func (s *startup) limitRequiredSize(size int64) { s.requiredSize = min(s.requiredSize, size) }

// mayFetch reports whether the log may grow. Before step 2 is over that would hide a rollback, and
// the only source may be on a branch that an admin recovery has dropped.
func (s *startup) mayFetch() bool { return s.heard }

func (s *startup) repeatHellos() {
	for _, member := range s.peers.List() {
		s.sendHello(member)
	}
	s.checkReplies()
}

// sendHello asks a peer that has not replied yet. A late reply can still prove a rollback.
func (s *startup) sendHello(to *peers.Peer) {
	if !slices.Contains(s.replied, to.ID) {
		s.peers.Send(to.ID, &peermsg.Hello{Nonce: s.nonce, Epoch: s.GetChain().GetSyncEpoch(s.committer.GetTarget())})
	}
}

func (s *startup) receiveHelloReply(from *peers.Peer, reply *peermsg.HelloReply) error {
	if reply.Nonce != s.nonce || slices.Contains(s.replied, from.ID) {
		return nil
	}
	if err := s.receiveHeadUpdate(&reply.HeadUpdate); err != nil || s.IsStopped() {
		return peers.IgnoreUnknownEpoch(err)
	}
	if s.keys.Learner == nil && s.provesRollback(reply) {
		if s.StopOnError(s.markLearner(from.Name + " holds a signature that this replica has no record of")) {
			return nil
		}
		s.consensus.Reconcile()
	}
	s.replied = append(s.replied, from.ID)
	s.checkReplies()
	return nil
}

// provesRollback accepts only signatures under the current key above what is durable here.
// Anything weaker would let a liar demote every replica.
func (s *startup) provesRollback(reply *peermsg.HelloReply) bool {
	ownKey := schema.PublicKeyOf(s.keys.Signing)
	highWaterMark, err := pbft.ReadHighWaterMark(s.consensus.GetRecords())
	if s.StopOnError(err) {
		return false
	}
	return pbft.ProvesRollback(s.GetChain().GetSigningDomain(), ownKey, pbft.Ed25519{}, reply.NewestVote, highWaterMark) ||
		slices.ContainsFunc([]*schema.Head{reply.Head, reply.NewestCosigned}, func(head *schema.Head) bool {
			return head != nil && head.Size > max(s.Ledger.Log.Size(), s.getDroppedSize()) && isCosignedBy(s.GetChain(), head, ownKey)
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
	for _, member := range s.GetChain().Latest().Members {
		if member.ID != s.peers.GetSelf() && !slices.Contains(s.replied, member.ID) {
			missing = append(missing, member.Name)
		}
	}
	return missing
}

// describeMissingQuorum returns what step 2 waits for.
func (s *startup) describeMissingQuorum() string {
	return fmt.Sprintf("a quorum of %d members; no reply from %s", s.GetChain().Latest().Quorum(), strings.Join(s.listMissing(), ", "))
}

func (s *startup) checkReplies() {
	latest, missingCount := s.GetChain().Latest(), len(s.listMissing())
	if s.heard || len(latest.Members)-missingCount < latest.Quorum() {
		return
	}
	if s.graceEnd == 0 {
		s.graceEnd = s.Scheduler.Now() + helloGrace
	}
	if missingCount == 0 || s.Scheduler.Now() >= s.graceEnd {
		s.heard, s.requiredSize = true, s.committer.GetTargetSize()
		s.Logger.Info("heard from a quorum", "committed_size", s.requiredSize, "own_size", s.executor.GetSize())
		s.onHeard()
	}
}
