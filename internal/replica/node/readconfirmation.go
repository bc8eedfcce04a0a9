package node

import (
	"github.com/lomafreight/septet/internal/net/protocol"
	"github.com/lomafreight/septet/schema"
)

// A client takes the refusals of f+1 members as final, and f of them may be lies. So a replica that
// lags must not refuse a read that the latest state permits.

// readConfirmations holds the callbacks that await the next ConfirmHead, and those of the pending one.
type readConfirmations struct {
	queued, pending []func(*schema.Refusal)
}

// serveRead is dispatchCall for read. If a later state may not give read's refusal, it calls read again
// once a quorum has confirmed the head.
func (s *Session) serveRead(reply func(protocol.Message), read func() *schema.Refusal) *schema.Refusal {
	refusal, isAnonymous := read(), s.key == schema.PublicKey{}
	if refusal == nil || isAnonymous || refusal.Code != schema.Unauthorized && refusal.Code != schema.NotFound {
		return refusal
	}
	n := s.node
	if refusal := n.checkQuorum(); refusal != nil {
		return refusal
	}
	n.readConfirmations.queued = append(n.readConfirmations.queued, func(refusal *schema.Refusal) {
		if refusal == nil && !s.closed {
			refusal = read()
		}
		if refusal != nil {
			reply(&protocol.Refused{Refusal: *refusal})
		}
	})
	n.confirmReads()
	return nil
}

// confirmReads runs one ConfirmHead at a time, so that keys that are not enrolled cannot exhaust the limit on syncs.
func (n *Node) confirmReads() {
	reads := &n.readConfirmations
	if len(reads.pending) > 0 || len(reads.queued) == 0 {
		return
	}
	reads.queued, reads.pending = nil, reads.queued
	n.names.ConfirmHead(func(refusal *schema.Refusal) {
		for _, done := range reads.pending {
			done(refusal)
		}
		reads.pending = nil
		n.confirmReads()
	})
}
