package ordering

import (
	"errors"
	"slices"

	"github.com/lomafreight/septet/internal/consensus/admission"
	"github.com/lomafreight/septet/internal/crypto/batchhash"
	"github.com/lomafreight/septet/internal/log/ledger"
	"github.com/lomafreight/septet/internal/replica/bundle"
	"github.com/lomafreight/septet/internal/state"
	"github.com/lomafreight/septet/schema"
)

// minDiscountedWaste is the number of refusals that take about a millisecond to execute.
const minDiscountedWaste = 256

var errInvalidRequest = errors.New("a forwarded or proposed request is malformed or has an invalid signature")

// receiveRequests verifies what a peer forwards or has watched, and passes it to accept. The peer is
// charged for each request that cost a check and that accept then had no use for. BundleDigest
// is zero unless encodings are a bundle.
func (p *Proposer) receiveRequests(from schema.MemberID, bundleDigest schema.Hash, encodings [][]byte, accept func(*Request) bool) {
	if !p.Executor.verifier.hasCapacity(from) {
		return
	}
	now, digests, unverified := p.Scheduler.Now(), hashRequests(encodings), make([]*Request, 0, len(encodings))
	for index, encoded := range encodings {
		if !p.waste.Admit(now, from, len(encoded)) {
			continue
		}
		digest, location := digests[index], bundle.Location{Bundle: bundleDigest, Index: uint16(index)}
		if known := p.Executor.findVerified(digest); known != nil {
			if bundleDigest != (schema.Hash{}) {
				known.location = location
			}
			accept(known)
		} else {
			unverified = append(unverified, &Request{Encoded: slices.Clone(encoded), Digest: digest, location: location})
		}
	}
	p.verifyReceived(from, unverified, func(r *Request) {
		isFirstCopy := p.Executor.findVerified(r.Digest) == nil
		p.Executor.cache.addRequest(r)
		isUsed := accept(r)
		if !isFirstCopy || isUsed {
			return
		}
		if !p.isOvertakenInBundle(r) || !p.waste.ExcuseSender(from, p.Executor.GetSize(), cacheGenerationCost) {
			p.waste.ChargeSender(p.Scheduler.Now(), from, len(r.Encoded))
		}
	})
}

// isOvertakenInBundle reports whether r has come in a bundle, and may have been logged while that waited for acknowledgements. Its sender cannot prevent
// a client from submitting it to the leader meanwhile.
func (p *Proposer) isOvertakenInBundle(r *Request) bool {
	if r.location.Bundle == (schema.Hash{}) {
		return false
	}
	index, isLogged := p.Executor.GetView().FindRequest(&r.Verified)
	return isLogged && p.Executor.GetSize()-index <= cacheGenerationCost
}

// verifyReceived passes each of a peer's requests to observe later, unless one of them is invalid.
func (p *Proposer) verifyReceived(from schema.MemberID, unverified []*Request, observe func(*Request)) {
	if len(unverified) == 0 {
		return
	}
	p.Executor.verifier.verifyRequests(from, unverified, func(isAccepted bool) {
		if !isAccepted {
			p.ReportInvalidRequest(from)
			return
		}
		for _, r := range unverified {
			observe(r)
		}
	})
}

func hashRequests(encodings [][]byte) []schema.Hash {
	digests := make([]schema.Hash, len(encodings))
	batchhash.Sum256(digests, encodings)
	return digests
}

// ReportInvalidRequest counts a fault of sender, and complains if sender leads.
func (p *Proposer) ReportInvalidRequest(sender schema.MemberID) {
	p.Peers.ReportFault(sender, errInvalidRequest)
	p.ReportLeaderFault(sender, "it sends invalid requests")
}

func isWasted(outcome state.Outcome) bool { return outcome.Refusal != nil || outcome.Duplicate }

func exceedsBatchLimit(outcome state.Outcome) bool { return outcome.ExceedsBatchLimit }

// ChargeWaste charges the requests of an executed batch that added no entry to their senders, if
// this replica proposed it, and otherwise to the leader.
func (p *Proposer) ChargeWaste(batch *Batch, executed *ledger.Batch) {
	if slices.ContainsFunc(executed.Outcomes, isWasted) {
		p.chargeWastedRequests(batch, executed.Outcomes)
	}
	if !slices.ContainsFunc(executed.Outcomes, func(outcome state.Outcome) bool { return !isWasted(outcome) }) {
		p.chargeEmptySeal(batch, executed.Outcomes)
	}
	p.recordExecutedSlot(batch, executed)
}

func (p *Proposer) chargeWastedRequests(batch *Batch, outcomes []state.Outcome) {
	now, waste, wastedCount, costlyCount := p.Scheduler.Now(), 0, 0, 0
	digests := map[schema.Hash]bool{}
	for i, outcome := range outcomes {
		if !isWasted(outcome) {
			continue
		}
		length, sender := len(batch.requests[i].Encoded), p.pool.FindSender(batch.Digests[i])
		isFromPeer := sender != 0 && sender != p.Peers.GetSelf()
		waste += admission.MeasureCost(length)
		wastedCount, digests[batch.Digests[i]] = wastedCount+1, true
		if isFromPeer && !batch.requests[i].isCharged {
			p.waste.ChargeSender(now, sender, length)
		}
		batch.requests[i].isCharged = false
		if outcome.IsCostly {
			costlyCount++
			if isFromPeer {
				p.waste.ChargeCostlySender(now, sender)
			}
		}
	}
	p.wastedCount += uint64(wastedCount)
	if wastedCount >= minDiscountedWaste && 2*wastedCount > len(outcomes) {
		p.monitor.DiscountExecution(now, batch.Slot)
	}
	switch memberCount := len(p.GetChain().Latest().Members); {
	case batch.proposer != p.term.leader:
	case slices.ContainsFunc(outcomes, exceedsBatchLimit):
		p.ReportLeaderFault(batch.proposer, "it exceeds a limit of a batch")
	case len(digests) < wastedCount:
		p.ReportLeaderFault(batch.proposer, "it repeats a request within a batch")
	case p.waste.ChargeLeader(now, waste, memberCount) || p.waste.ChargeCostlyLeader(now, costlyCount, memberCount):
		p.ReportLeaderFault(batch.proposer, "it proposes too many requests that add no entry")
	}
}
