package node

import (
	"crypto/sha256"
	"slices"
	"time"

	"github.com/lomafreight/septet/internal/net/protocol"
	"github.com/lomafreight/septet/schema"
)

// The Hedge of a request that is already ordered waits for the replica's usual latency, within these
// bounds. By then a correct entry replica has answered, and the client has cancelled.
const minHedgeDelay, maxHedgeDelay = 25 * time.Millisecond, 100 * time.Millisecond

// hedge serves a protocol.Hedge, but only at a light load, so that hedges add nothing to a storm.
// See journal/latency-under-faults.md.
func (s *Session) hedge(id uint64, encoded []byte, reply func(protocol.Message)) *schema.Refusal {
	n := s.node
	if !n.intake.isLoadLight() {
		return refuseFor(time.Second, schema.Overloaded, "%s takes no hedge with %d or more requests in progress", n.config.Name, lightLoadRequests)
	}
	digest := schema.Hash(sha256.Sum256(encoded))
	isProposed := slices.ContainsFunc(n.executor.prepared, func(b *preparedBatch) bool { return slices.Contains(b.digests, digest) })
	if !isProposed && !n.proposer.isLogged(encoded) {
		return s.submit(id, encoded, reply)
	}
	s.awaited[id] = true
	reply(&protocol.Accepted{EstimatedWait: n.intake.estimateWait()})
	n.scheduler.After(min(max(n.intake.estimator.latency, minHedgeDelay), maxHedgeDelay), func() {
		if s.awaited[id] {
			delete(s.awaited, id)
			s.Handle(protocol.Frame{CallID: id, Message: &protocol.Submit{Request: encoded}})
		}
	})
	return nil
}
