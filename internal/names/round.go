package names

import (
	"cmp"
	"encoding/binary"
	"fmt"
	"slices"
	"time"

	"golang.org/x/mod/sumdb/tlog"

	"github.com/lomafreight/septet/internal/base/wire"
	"github.com/lomafreight/septet/schema"
	"github.com/lomafreight/septet/verify"
)

const (
	// roundInterval is the least time between two rounds of one replica, which bounds the
	// signatures that freshness costs at any number of resolvers.
	roundInterval = 20 * time.Millisecond
	// cohortInterval is the time between the rounds of refreshes, for which no lookup waits. All those of
	// one cohort get one version of the trie and return together, so their deltas share the work.
	cohortInterval = 100 * time.Millisecond
	// cohortLead is how long before its cohort's round a resolver is asked to return. A resolver has one
	// sync at a time, so a longer wait would delay its lookups of new names.
	cohortLead = 20 * time.Millisecond
	// roundRetryInterval is the time after which the nonces of an open round also join the next
	// one, in case a message was lost.
	roundRetryInterval = 200 * time.Millisecond
	// quorumTimeout is the time after which a sync that no round has covered is refused.
	quorumTimeout = time.Second
	// commitTimeout applies instead if a quorum has responded, and some attest heads that the replica has not committed yet. A
	// later round would have to wait as long again. It is below replyTimeout, so that the resolver learns the cause.
	commitTimeout = 2500 * time.Millisecond
	// A peer gets attestations at twice the honest rate, with a burst for a delayed connection.
	attestationCost  = roundInterval / 2
	attestationBurst = quorumTimeout / 2
)

// roundState is the part of a Server that obtains and gives attestations.
type roundState struct {
	// waiting holds the syncs for the next round, whose timer is set if waiting is not empty.
	waiting     []*pendingSync
	nextStartAt time.Duration
	// cohorts holds the syncs that start to wait at each coming multiple of cohortInterval.
	cohorts    map[time.Duration][]*pendingSync
	open       []*round
	peerLimits map[schema.MemberID]*rateLimit
}

// A round has the members attest to one tree of nonces.
type round struct {
	// syncs[i] has the nonce at leafIndexes[i].
	syncs       []*pendingSync
	leafIndexes []int
	nonces      merkleTree
	responses   map[schema.MemberID]*response
	// attestations is set once there is a quorum.
	attestations []verify.Attestation
}

// newRound returns the round whose tree holds the nonces of syncs, and lastLeaf after those without heartbeats.
func newRound(syncs []*pendingSync, lastLeaf schema.Hash) *round {
	// Syncs from one head are then adjacent in a worker's batch.
	slices.SortStableFunc(syncs, func(a, b *pendingSync) int { return cmp.Compare(b.oldSize, a.oldSize) })
	left, right := make([]schema.Hash, 0, len(syncs)+1), []schema.Hash(nil)
	leafIndexes := make([]int, len(syncs))
	for index, pending := range syncs {
		if pending.Preimage == nil {
			leafIndexes[index], left = len(left), append(left, *pending.nonce)
		} else {
			leafIndexes[index], right = len(right), append(right, *pending.nonce)
		}
	}
	leaves, rightIndex := layOutNonces(append(left, lastLeaf), right)
	for index, pending := range syncs {
		if pending.Preimage != nil {
			leafIndexes[index] += rightIndex
		}
	}
	return &round{syncs: syncs, leafIndexes: leafIndexes, nonces: buildMerkleTree(leaves), responses: map[schema.MemberID]*response{}}
}

func (r *round) proveFreshness(syncIndex int) *verify.FreshnessProof {
	index := r.leafIndexes[syncIndex]
	return &verify.FreshnessProof{Nonces: r.nonces.getTree(), NonceIndex: int64(index), NonceProof: r.nonces.proveLeaf(index), Attestations: r.attestations}
}

// A response is a member's first attestation in a round. Its signature is checked only when it
// would complete a quorum, and again only if the member's key changes.
type response struct {
	verify.Attestation
	checkedKey schema.PublicKey
	valid      bool
}

// Receive handles a payload that the Server of an authenticated peer passed to Send. It returns an
// error if the payload is malformed.
func (s *Server) Receive(from schema.MemberID, payload []byte) error {
	var message PeerMessage
	if err := wire.Unmarshal(payload, &message); err != nil {
		return err
	}
	if message.Attestation != nil {
		return s.receiveAttestation(from, &message)
	}
	return s.answerPeer(from, &message)
}

func (s *Server) receiveAttestation(from schema.MemberID, message *PeerMessage) error {
	if message.Attestation.Member != from {
		return fmt.Errorf("attestation names member %d, expected its sender %d", message.Attestation.Member, from)
	}
	for _, open := range s.rounds.open {
		if open.nonces.getRoot() == message.NonceRoot && open.responses[from] == nil {
			open.responses[from] = &response{Attestation: *message.Attestation}
			s.completeRounds()
			break
		}
	}
	return nil
}

func (s *Server) answerPeer(peer schema.MemberID, request *PeerMessage) error {
	limit, now := s.rounds.peerLimits[peer], s.config.Scheduler.Now()
	if limit == nil {
		limit = new(rateLimit)
		s.rounds.peerLimits[peer] = limit
	}
	if limit.getDebt(now) > attestationBurst {
		return nil
	}
	heartbeats := request.listHeartbeats()
	if len(heartbeats) > maxHeartbeatsPerRound {
		return fmt.Errorf("round has %d heartbeats, expected at most %d", len(heartbeats), maxHeartbeatsPerRound)
	}
	limit.addCost(now, attestationCost+forwardingCost/4*time.Duration(len(heartbeats)))
	nonceRoot := request.computeNonceRoot()
	if own := s.signAttestation(nonceRoot); own != nil {
		s.config.Send(peer, wire.Marshal(&PeerMessage{NonceRoot: nonceRoot, Attestation: &own.Attestation}))
	}
	return nil
}

// SignAttestation returns the replica's own attestation for the tree of nonce alone, or nil if it cannot
// attest. Such a tree has no right subtree, so it proves the delivery of no heartbeat.
func (s *Server) SignAttestation(nonce schema.Hash) *verify.Attestation {
	own := s.signAttestation(tlog.RecordHash(nonce[:]))
	if own == nil {
		return nil
	}
	return &own.Attestation
}

// signAttestation returns nil if the replica cannot attest.
func (s *Server) signAttestation(nonceRoot tlog.Hash) *response {
	size, key := s.config.Attest()
	if key == nil {
		return nil
	}
	signature := schema.Sign(key, verify.AttestationMessage(s.config.GetSigningDomain(), nonceRoot, size))
	return &response{verify.Attestation{Member: s.config.Self(), Size: size, Signature: signature}, schema.PublicKeyOf(key), true}
}

func (s *Server) awaitRound(pending *pendingSync) {
	s.rounds.waiting = append(s.rounds.waiting, pending)
	if len(s.rounds.waiting) == 1 {
		s.config.Scheduler.After(s.rounds.nextStartAt-s.config.Scheduler.Now(), s.startRound)
	}
}

// awaitCohort passes pending to join at the next multiple of cohortInterval, together with the others that have arrived by then.
func (s *Server) awaitCohort(pending *pendingSync, join func(*pendingSync)) {
	now := s.config.Scheduler.Now()
	startAt := now.Truncate(cohortInterval) + cohortInterval
	pending.phaseShift = startAt - now - cohortLead
	s.rounds.cohorts[startAt] = append(s.rounds.cohorts[startAt], pending)
	if len(s.rounds.cohorts[startAt]) > 1 {
		return
	}
	s.config.Scheduler.After(startAt-now, func() {
		for _, pending := range s.rounds.cohorts[startAt] {
			pending.deadline = s.config.Scheduler.Now() + s.getQuorumTimeout()
			join(pending)
		}
		delete(s.rounds.cohorts, startAt)
	})
}

func (s *Server) startRound() {
	syncs := slices.DeleteFunc(s.rounds.waiting, func(pending *pendingSync) bool { return pending.settled })
	s.rounds.waiting = nil
	if len(syncs) == 0 {
		return
	}
	s.rounds.nextStartAt = s.config.Scheduler.Now() + roundInterval
	syncs, deferred := s.selectForRound(syncs, maxHeartbeatsPerRound)
	for _, pending := range deferred {
		s.awaitRound(pending)
	}
	if len(syncs) == 0 {
		return
	}
	s.stats.Rounds++
	// The round's number gives a retry of the same nonces another root.
	var number schema.Hash
	binary.BigEndian.PutUint64(number[:], s.stats.Rounds)
	started := newRound(syncs, number)
	s.rounds.open = append(s.rounds.open, started)

	request := wire.Marshal(started.buildRequest())
	for _, member := range s.config.Membership().Members {
		if member.ID != s.config.Self() {
			s.config.Send(member.ID, request)
		}
	}
	if own := s.signAttestation(started.nonces.getRoot()); own != nil {
		started.responses[own.Member] = own
	}
	s.config.Scheduler.After(roundRetryInterval, func() { s.retryRound(started) })
}

// retryRound moves the syncs of a stalled round to the next, or refuses them at their deadline.
// The round stays open meanwhile, since its attestations may only be slow.
func (s *Server) retryRound(stalled *round) {
	if !slices.Contains(s.rounds.open, stalled) {
		return
	}
	membership := s.config.Membership()
	for _, member := range membership.Members {
		if response := stalled.responses[member.ID]; response != nil && response.Size > s.head.Size && member.ID != s.config.Self() {
			s.config.OnPeerAhead(member.ID, response.Size)
		}
	}
	now, timeout := s.config.Scheduler.Now(), s.getQuorumTimeout()
	var extension time.Duration
	coveredCount := len(s.listCovered(stalled, membership))
	if coveredCount < membership.Quorum() && len(stalled.responses) >= membership.Quorum() {
		extension = max(commitTimeout-timeout, 0)
	}
	refusal := schema.Refuse(schema.Unavailable, "no quorum: %d members attested the head of size %d within %v, expected %d",
		coveredCount, s.head.Size, timeout+extension, membership.Quorum())
	for _, pending := range stalled.syncs {
		switch {
		case pending.settled:
		case now >= pending.deadline+extension:
			s.refuseSync(pending, refusal)
		case now >= pending.deadline || pending.Preimage != nil && pending.isRetried: // Further copies would only add to what slows the rounds.
			s.config.Scheduler.After(pending.deadline+extension-now, func() {
				if !pending.settled {
					s.refuseSync(pending, refusal)
				}
			})
		default:
			pending.isRetried = true
			s.awaitRound(pending)
		}
	}
	s.config.Scheduler.After(timeout+extension-roundRetryInterval, func() {
		s.rounds.open = slices.DeleteFunc(s.rounds.open, func(open *round) bool { return open == stalled })
	})
}

// completeRounds answers the syncs of every round in which a quorum attests at most the head's size.
func (s *Server) completeRounds() {
	for _, open := range slices.Clone(s.rounds.open) {
		open.attestations = s.collectQuorum(open)
		if open.attestations == nil {
			continue
		}
		s.rounds.open = slices.DeleteFunc(s.rounds.open, func(other *round) bool { return other == open })
		for index, pending := range open.syncs {
			if !pending.settled {
				pending.freshness = open.proveFreshness(index)
				s.queueReply(pending)
			}
		}
	}
	s.startWorkers()
}

// collectQuorum returns a quorum of valid attestations that the head covers, or nil.
func (s *Server) collectQuorum(open *round) []verify.Attestation {
	membership := s.config.Membership()
	covered := s.listCovered(open, membership)
	if len(covered) < membership.Quorum() {
		return nil
	}
	var attestations []verify.Attestation
	for _, member := range covered {
		response := open.responses[member.ID]
		if response.checkedKey != member.SigningKey {
			response.checkedKey = member.SigningKey
			response.valid = response.IsSignedBy(member.SigningKey, s.config.GetSigningDomain(), open.nonces.getRoot())
		}
		if response.valid {
			attestations = append(attestations, response.Attestation)
			if len(attestations) == membership.Quorum() {
				return attestations
			}
		}
	}
	return nil
}

// listCovered returns the members whose claimed size the head covers. A member that claims more is
// either ahead, and counts once the head has grown, or lying, and is never waited for.
func (s *Server) listCovered(open *round, membership *schema.Membership) (covered []*schema.Member) {
	for i := range membership.Members {
		if response := open.responses[membership.Members[i].ID]; response != nil && response.Size <= s.head.Size {
			covered = append(covered, &membership.Members[i])
		}
	}
	return covered
}
