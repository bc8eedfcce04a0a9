// Package bundle spreads the cost of distributing requests over all members' links. Under load, an entry
// replica sends its requests to every member as a bundle, and the leader's proposals refer to those.
//
// Invariants:
//   - It changes only how a proposal travels. Votes cover the whole batch, and the WAL holds it.
//   - A proposal refers only to bundles that its recipient has acknowledged, and no message evicts
//     one of those. So a faulty entry replica can delay no request but its own.
//   - Each peer's bundles and acknowledgements take bounded memory.
package bundle

import (
	"slices"
	"time"

	"github.com/lomafreight/septet/internal/replica/env"
	"github.com/lomafreight/septet/internal/replica/peermsg"
	"github.com/lomafreight/septet/schema"
)

const (
	// MinRequests is the size from which a bundle is worth its messages. See journal/request-bundles.md.
	MinRequests = 24
	// A member stores a bundle for retention. The leader relies on that for the first half.
	retention = 2 * time.Second
	// maxStoredBytes bounds the bundles of one origin, each of which counts as at least minStoredBytes.
	maxStoredBytes, minStoredBytes = 8 << 20, 4 << 10
	// Every member acknowledges a stalled bundle to all others. With minStalledBytes an origin gets 128 a second, and a correct one sends at most 50.
	minStalledBytes = 32 << 10
	// maxAcknowledgements is the most that a correct member can have outstanding.
	maxAcknowledgements = schema.MaxMembers * maxStoredBytes / minStoredBytes
	// acknowledgementMargin covers jitter, and the members that are slower than a quorum.
	acknowledgementMargin = 10 * time.Millisecond
	sliceHeaderBytes      = 24
)

// Config holds the inputs of an Exchange.
type Config struct {
	env.Env
	Peers interface {
		GetSelf() schema.MemberID
		BroadcastDeferred(message peermsg.Message)
		Send(to schema.MemberID, message peermsg.Message)
		SendEncoded(to schema.MemberID, payload []byte)
	}
	// GetRoundTrip returns the time within which a quorum answers.
	GetRoundTrip func() time.Duration
	// OnProposable takes each bundle that names this member as its leader, once a quorum and all members that are not
	// silent hold it, or a little over a round trip has passed. Its requests are not verified.
	OnProposable func(origin schema.MemberID, digest schema.Hash, requests [][]byte)
	// OnStalled takes each stored bundle that names no leader. Its requests are not verified.
	OnStalled func(origin schema.MemberID, digest schema.Hash, requests [][]byte)
}

// An Exchange sends and stores bundles, and tracks which members hold them.
type Exchange struct {
	Config
	stored       expiringMap[schema.Hash, [][]byte]
	acknowledged expiringMap[acknowledgement, struct{}]
	// pending holds the calls of OnProposable that wait for acknowledgements, by the digest of their bundle.
	pending map[schema.Hash][]func()
	// silent holds the members for which no bundle waits, until their next acknowledgement.
	silent map[schema.MemberID]bool
}

type acknowledgement struct {
	holder schema.MemberID
	digest schema.Hash
}

// Init must precede all other calls.
func (e *Exchange) Init(config Config) {
	e.Config, e.pending, e.silent = config, map[schema.Hash][]func(){}, map[schema.MemberID]bool{}
	e.stored = newExpiringMap[schema.Hash, [][]byte](e.Scheduler, retention, maxStoredBytes)
	e.acknowledged = newExpiringMap[acknowledgement, struct{}](e.Scheduler, retention/2, maxAcknowledgements)
}

// BroadcastRequests sends requests to every member, for leader to propose. Leader is 0 for stalled requests.
func (e *Exchange) BroadcastRequests(leader schema.MemberID, requests [][]byte) {
	bundle := &peermsg.Bundle{Leader: leader, Requests: requests}
	payload := peermsg.Messages.Marshal(bundle)
	for _, member := range e.GetChain().Latest().Members {
		if member.ID != e.Peers.GetSelf() {
			e.Peers.SendEncoded(member.ID, payload)
		}
	}
	e.ReceiveBundle(e.Peers.GetSelf(), bundle)
}

// ReceiveBundle stores and acknowledges a bundle, unless its origin's share of the memory is full.
func (e *Exchange) ReceiveBundle(origin schema.MemberID, bundle *peermsg.Bundle) {
	digest, self := bundle.HashRequests(), e.Peers.GetSelf()
	isStored := e.stored.setValue(digest, bundle.Requests, origin, measureStoredBytes(bundle))
	propose := func() { e.OnProposable(origin, digest, bundle.Requests) }
	switch {
	case bundle.Leader == 0 && isStored:
		e.Peers.BroadcastDeferred(&peermsg.BundleStored{Digest: digest})
		e.OnStalled(origin, digest, bundle.Requests)
	case bundle.Leader != self && isStored:
		e.Peers.Send(bundle.Leader, &peermsg.BundleStored{Digest: digest})
	case bundle.Leader == self && isStored:
		e.pending[digest] = append(e.pending[digest], propose)
		// The last member answers later than a quorum does, by more on a longer path.
		e.Scheduler.After(e.GetRoundTrip()*5/4+acknowledgementMargin, func() { e.expirePending(digest) })
		e.ReceiveAcknowledgement(self, digest)
	case bundle.Leader == self:
		propose()
	}
}

func measureStoredBytes(bundle *peermsg.Bundle) (byteCount int) {
	for _, request := range bundle.Requests {
		byteCount += sliceHeaderBytes + len(request)
	}
	if bundle.Leader == 0 {
		return max(byteCount, minStalledBytes)
	}
	return max(byteCount, minStoredBytes)
}

// ReceiveAcknowledgement records that holder has stored a bundle, which need not have arrived here yet.
func (e *Exchange) ReceiveAcknowledgement(holder schema.MemberID, digest schema.Hash) {
	e.acknowledged.setValue(acknowledgement{holder, digest}, struct{}{}, holder, 1)
	delete(e.silent, holder)
	if missing, hasQuorum := e.listMissingHolders(digest); hasQuorum && !slices.ContainsFunc(missing, func(id schema.MemberID) bool { return !e.silent[id] }) {
		e.releasePending(digest)
	}
}

// listMissingHolders returns the members that have not acknowledged a bundle, and whether the others are a quorum.
func (e *Exchange) listMissingHolders(digest schema.Hash) (missing []schema.MemberID, hasQuorum bool) {
	membership := e.GetChain().Latest()
	for _, member := range membership.Members {
		if !e.isHolder(member.ID, digest) {
			missing = append(missing, member.ID)
		}
	}
	return missing, len(membership.Members)-len(missing) >= membership.Quorum()
}

// ObserveLeaderChange presumes every member silent. The replaced leaders probably are, and the next bundles hold
// the requests that have waited for them.
func (e *Exchange) ObserveLeaderChange() {
	for _, member := range e.GetChain().Latest().Members {
		e.silent[member.ID] = true
	}
}

// expirePending blames no member for a bundle without a quorum, which its origin may have withheld.
func (e *Exchange) expirePending(digest schema.Hash) {
	if missing, hasQuorum := e.listMissingHolders(digest); hasQuorum && e.pending[digest] != nil {
		for _, id := range missing {
			e.silent[id] = true
		}
	}
	e.releasePending(digest)
}

func (e *Exchange) isHolder(member schema.MemberID, digest schema.Hash) bool {
	_, found := e.acknowledged.findValue(acknowledgement{member, digest})
	return found
}

func (e *Exchange) releasePending(digest schema.Hash) {
	released := e.pending[digest]
	delete(e.pending, digest)
	for _, propose := range released {
		propose()
	}
}
