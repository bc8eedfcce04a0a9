package names

import (
	"cmp"
	"crypto/sha256"
	"errors"
	"math/bits"
	"slices"
	"time"

	"golang.org/x/mod/sumdb/tlog"

	"github.com/lomafreight/septet/internal/base/wire"
	"github.com/lomafreight/septet/schema"
)

// The right subtree of every nonce tree holds the nonces that commit to heartbeats. A member attests only to
// a root that it has computed from those heartbeats, so a fresh reply proves that a quorum has received them.
//
// This program neither creates nor counts such heartbeats. It forwards them as opaque bytes, because the hosts of release
// 717bba9d send them for a time after the raise to state version 4, and its relays and replicas forward those of any host.

const (
	maxHeartbeatLength = 46 + 6*schema.MaxMembers
	// maxHeartbeatsPerSync keeps the sync of a relay within protocol.MaxCallLength.
	maxHeartbeatsPerSync  = 900
	maxHeartbeatsPerRound = 4096
	// A server forwards 25,000 heartbeats a second, and a session is charged for them like for 1 kB.
	forwardingCost  = 40 * time.Microsecond
	heartbeatCharge = 100 * time.Microsecond
)

var errHeartbeatWithheld = errors.New("the nonce of a heartbeat is outside the subtree that the members receive")

// A NoncePreimage is what a nonce with heartbeats is computed from.
type NoncePreimage struct {
	// RelayLeft is the left child of the root of a relay's nonce tree. Without it there is one heartbeat.
	RelayLeft  *schema.Hash
	Heartbeats [][]byte
}

// Wire implements the canonical encoding.
func (p *NoncePreimage) Wire(c *wire.Codec) {
	wire.Optional(c, &p.RelayLeft)
	wire.Slice(c, &p.Heartbeats, maxHeartbeatsPerSync, func(c *wire.Codec, h *[]byte) { c.Bytes(h, maxHeartbeatLength) })
	if len(p.Heartbeats) == 0 || p.RelayLeft == nil && len(p.Heartbeats) > 1 {
		c.Fail(errors.New("preimage of a nonce has no heartbeat, or several without a relay"))
	}
}

// computeHeartbeatNonce hashes an input that starts with no prefix that an RFC 6962 tree uses.
func computeHeartbeatNonce(heartbeat []byte) schema.Hash {
	return sha256.Sum256(append([]byte{2}, heartbeat...))
}

func (p *NoncePreimage) computeNonce() schema.Hash {
	if p.RelayLeft == nil {
		return computeHeartbeatNonce(p.Heartbeats[0])
	}
	nonces := make([]schema.Hash, len(p.Heartbeats))
	for index, relayed := range p.Heartbeats {
		nonces[index] = computeHeartbeatNonce(relayed)
	}
	return schema.Hash(computeNonceRoot(tlog.Hash(*p.RelayLeft), nonces))
}

// computeNonceRoot returns the root of the tree of layOutNonces, given its left child.
func computeNonceRoot(left tlog.Hash, rightNonces []schema.Hash) tlog.Hash {
	if len(rightNonces) == 0 {
		rightNonces = make([]schema.Hash, 1)
	}
	return tlog.NodeHash(left, buildMerkleTree(rightNonces).getRoot())
}

// layOutNonces returns leaves whose RFC 6962 tree has left in its left subtree and right in the other, which
// starts at rightIndex. The padding is zeros.
func layOutNonces(left, right []schema.Hash) (leaves []schema.Hash, rightIndex int) {
	rightIndex = 1 << bits.Len(uint(max(len(left), len(right))-1))
	leaves = make([]schema.Hash, rightIndex+max(len(right), 1))
	copy(leaves, left)
	copy(leaves[rightIndex:], right)
	return leaves, rightIndex
}

func isInRightSubtree(tree schema.Tree, index int64) bool {
	return tree.Size > 1 && bits.Len64(uint64(index)) == bits.Len64(uint64(tree.Size-1))
}

// provesDelivery reports whether the reply's proofs, if they are valid, show that the attesters have the nonce's preimage.
func (r *SyncReply) provesDelivery() bool {
	return isInRightSubtree(r.Freshness.Nonces, r.Freshness.NonceIndex) && (r.Relayed == nil || isInRightSubtree(r.Relayed.Nonces, r.Relayed.NonceIndex))
}

// checkPreimage keeps one client from invalidating a round for all.
func (s *Server) checkPreimage(request *SyncRequest) *schema.Refusal {
	switch {
	case request.Preimage == nil:
		return nil
	case request.Nonce == nil || *request.Nonce != request.Preimage.computeNonce():
		return schema.Refuse(schema.Malformed, "nonce is not the hash of the heartbeats")
	case s.isRelay && request.Preimage.RelayLeft != nil:
		return schema.Refuse(schema.Malformed, "a relay does not forward the heartbeats of another relay")
	default:
		return nil
	}
}

func (p *pendingSync) countHeartbeats() int {
	if p.Preimage == nil {
		return 0
	}
	return len(p.Preimage.Heartbeats)
}

// selectForRound splits syncs into those of a round with at most maxCount heartbeats, and those that must wait.
// Granted relays go first, and then the sessions that have cost the least, so a flood delays only its sender.
func (s *Server) selectForRound(syncs []*pendingSync, maxCount int) (selected, deferred []*pendingSync) {
	now, totalCount := s.config.Scheduler.Now(), 0
	available := min(maxCount, maxHeartbeatsPerRound-int(max(s.forwardingLimit.getDebt(now), 0)/forwardingCost))
	for _, pending := range syncs {
		totalCount += pending.countHeartbeats()
	}
	if totalCount > available {
		getRank := func(pending *pendingSync) time.Duration {
			if pending.hasRelayPriority() {
				return 0
			}
			return pending.session.limit.fullAt
		}
		slices.SortStableFunc(syncs, func(a, b *pendingSync) int { return cmp.Compare(getRank(a), getRank(b)) })
	}
	selected = syncs[:0]
	for _, pending := range syncs {
		if count := pending.countHeartbeats(); count > 0 && (count > available || len(deferred) > 0) {
			deferred = append(deferred, pending)
		} else {
			selected, available = append(selected, pending), available-count
			s.forwardingLimit.addCost(now, forwardingCost*time.Duration(count))
		}
	}
	return selected, deferred
}

// buildRequest returns the message that asks a member to attest to the round.
func (r *round) buildRequest() *PeerMessage {
	request := &PeerMessage{Left: r.nonces[len(r.nonces)-2][0]}
	for _, pending := range r.syncs {
		if pending.Preimage != nil {
			request.Preimages = append(request.Preimages, *pending.Preimage)
		}
	}
	return request
}

// getRelayPreimage returns the preimage of a relay's round, or nil if that has no heartbeat.
func (r *round) getRelayPreimage() *NoncePreimage {
	request := r.buildRequest()
	if len(request.Preimages) == 0 {
		return nil
	}
	return &NoncePreimage{RelayLeft: (*schema.Hash)(&request.Left), Heartbeats: request.listHeartbeats()}
}

func (m *PeerMessage) listHeartbeats() [][]byte {
	heartbeats := make([][]byte, 0, len(m.Preimages))
	for _, preimage := range m.Preimages {
		heartbeats = append(heartbeats, preimage.Heartbeats...)
	}
	return heartbeats
}

func (m *PeerMessage) computeNonceRoot() tlog.Hash {
	nonces := make([]schema.Hash, len(m.Preimages))
	for index := range m.Preimages {
		nonces[index] = m.Preimages[index].computeNonce()
	}
	return computeNonceRoot(m.Left, nonces)
}

// createNonce returns the nonce of a sync, and its preimage if it commits to heartbeats.
func (r *Resolver) createNonce() (*schema.Hash, *NoncePreimage) {
	nonce := r.generateHash()
	if r.downstream != nil {
		return r.downstream.startRound(nonce)
	}
	return &nonce, nil
}
