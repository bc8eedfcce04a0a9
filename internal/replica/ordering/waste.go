package ordering

import (
	"crypto/sha256"
	"errors"
	"slices"

	"github.com/lomafreight/septet/internal/consensus/admission"
	"github.com/lomafreight/septet/internal/replica/bundle"
	"github.com/lomafreight/septet/internal/state"
	"github.com/lomafreight/septet/schema"
)

var errInvalidRequest = errors.New("a forwarded or proposed request is malformed or has an invalid signature")

// receiveRequests verifies what a peer forwards or has watched, and passes it to accept. The peer is
// charged for each request that cost a check and that accept then had no use for. BundleDigest
// is zero unless encodings are a bundle.
func (p *Proposer) receiveRequests(from schema.MemberID, bundleDigest schema.Hash, encodings [][]byte, accept func(*Request) bool) {
	if !p.Executor.verifier.hasCapacity(from) {
		return
	}
	var unverified []*Request
	for index, encoded := range encodings {
		if !p.waste.Admit(p.Scheduler.Now(), from, len(encoded)) {
			continue
		}
		digest, location := sha256.Sum256(encoded), bundle.Location{Bundle: bundleDigest, Index: uint16(index)}
		if known := p.Executor.findVerified(digest); known != nil {
			if bundleDigest != (schema.Hash{}) {
				known.location = location
			}
			accept(known)
		} else {
			unverified = append(unverified, &Request{Encoded: slices.Clone(encoded), Digest: digest, location: location})
		}
	}
	if len(unverified) == 0 {
		return
	}
	p.Executor.verifier.verifyRequests(from, unverified, func(isAccepted bool) {
		if !isAccepted {
			p.ReportInvalidRequest(from)
			return
		}
		for _, r := range unverified {
			isFirstCopy := p.Executor.findVerified(r.Digest) == nil
			p.Executor.cache.addRequest(r)
			isUsed := accept(r)
			if isFirstCopy && !isUsed {
				p.waste.ChargeSender(p.Scheduler.Now(), from, len(r.Encoded))
			}
		}
	})
}

// ReportInvalidRequest counts a fault of sender, and complains if sender leads.
func (p *Proposer) ReportInvalidRequest(sender schema.MemberID) {
	p.Peers.ReportFault(sender, errInvalidRequest)
	p.ReportLeaderFault(sender, "it sends invalid requests")
}

func isWasted(outcome state.Outcome) bool { return outcome.Refusal != nil || outcome.Duplicate }

// ChargeWaste charges the requests of an executed batch that added no entry to their senders, if
// this replica proposed it, and otherwise to the leader.
func (p *Proposer) ChargeWaste(batch *Batch, outcomes []state.Outcome) {
	now, waste := p.Scheduler.Now(), 0
	for i, outcome := range outcomes {
		if !isWasted(outcome) {
			continue
		}
		length := len(batch.requests[i].Encoded)
		waste += admission.MeasureCost(length)
		p.wastedCount++
		if sender := p.pool.FindSender(batch.Digests[i]); sender != 0 && sender != p.Peers.GetSelf() {
			p.waste.ChargeSender(now, sender, length)
		}
	}
	if waste > 0 && batch.proposer == p.term.leader && p.waste.ChargeLeader(now, waste, len(p.GetChain().Latest().Members)) {
		p.ReportLeaderFault(batch.proposer, "it proposes too many requests that add no entry")
	}
}
