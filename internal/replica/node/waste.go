package node

import (
	"crypto/sha256"
	"errors"
	"slices"

	"github.com/lomafreight/septet/internal/consensus/admission"
	"github.com/lomafreight/septet/internal/state"
	"github.com/lomafreight/septet/schema"
)

var errInvalidRequest = errors.New("a forwarded or proposed request is malformed or has an invalid signature")

// receiveRequests verifies what a peer forwards or has watched, and passes it to accept. The peer is
// charged for each request that cost a check and that accept then had no use for.
func (p *proposer) receiveRequests(from schema.MemberID, encodings [][]byte, accept func(*request) bool) {
	if !p.executor.verifier.hasCapacity(from) {
		return
	}
	var unverified []*request
	for _, encoded := range encodings {
		if !p.waste.Admit(p.scheduler.Now(), from, len(encoded)) {
			continue
		}
		digest := sha256.Sum256(encoded)
		if known := p.executor.findVerified(digest); known != nil {
			accept(known)
		} else {
			unverified = append(unverified, &request{encoded: slices.Clone(encoded), digest: digest})
		}
	}
	if len(unverified) == 0 {
		return
	}
	p.executor.verifier.verifyRequests(from, unverified, func(isAccepted bool) {
		if !isAccepted {
			p.reportInvalidRequest(from)
			return
		}
		for _, r := range unverified {
			isFirstCopy := p.executor.findVerified(r.digest) == nil
			p.executor.cache.addRequest(r)
			isUsed := accept(r)
			if isFirstCopy && !isUsed {
				p.waste.ChargeSender(p.scheduler.Now(), from, len(r.encoded))
			}
		}
	})
}

func (p *proposer) reportInvalidRequest(sender schema.MemberID) {
	p.peers.reportFault(p.peers.find(sender), errInvalidRequest)
	p.reportFault(sender, "it sends invalid requests")
}

// chargeWaste charges the requests of an executed batch that added no entry to their senders, if
// this replica proposed it, and otherwise to the leader.
func (p *proposer) chargeWaste(batch *preparedBatch, outcomes []state.Outcome) {
	now, waste := p.scheduler.Now(), 0
	for i, outcome := range outcomes {
		if outcome.Refusal == nil && !outcome.Duplicate {
			continue
		}
		length := len(batch.requests[i].encoded)
		waste += admission.MeasureCost(length)
		p.counters.WastedRequests++
		if sender := p.pool.FindSender(batch.digests[i]); sender != 0 && sender != p.peers.self {
			p.waste.ChargeSender(now, sender, length)
		}
	}
	if waste > 0 && batch.proposer == p.term.leader && p.waste.ChargeLeader(now, waste, len(p.chain.Latest().Members)) {
		p.reportFault(batch.proposer, "it proposes too many requests that add no entry")
	}
}
