package ordering

import (
	"slices"
	"time"

	"github.com/lomafreight/septet/internal/consensus/admission"
	"github.com/lomafreight/septet/internal/replica/bundle"
	"github.com/lomafreight/septet/internal/replica/peermsg"
	"github.com/lomafreight/septet/schema"
)

// This file moves the transfer and the verification of a stall's requests before the view change, when processors
// and links are idle. Nothing here pools or times a request. See journal/view-change-latency.md.

// stalledBundleSpacing is the least time between two bundles of stalled requests from one member.
const stalledBundleSpacing = 20 * time.Millisecond

// broadcastStalled sends this member's unproposed requests to all members, once the oldest is past the deadline for its proposal.
// Under load they travel in bundles anyway.
func (p *Proposer) broadcastStalled(unproposedDuration time.Duration) {
	now := p.Scheduler.Now()
	if p.term.leader == 0 || unproposedDuration <= p.monitor.GetProposalDeadline() || now < p.nextStalledBundleAt || !p.Frontend.IsLoadLight() {
		return
	}
	var stalled []*Request
	for _, r := range p.Frontend.ListUnproposed() {
		if !r.isBroadcast && len(stalled) < peermsg.MaxForwardedRequests {
			r.isBroadcast = true
			stalled = append(stalled, r)
		}
	}
	if len(stalled) > 0 {
		p.nextStalledBundleAt = now + stalledBundleSpacing
		p.Bundles.BroadcastRequests(0, ListEncodings(stalled))
	}
}

// ReceiveStalled verifies the requests of the bundle with digest, and records their locations for a compact proposal.
func (p *Proposer) ReceiveStalled(from schema.MemberID, digest schema.Hash, requests [][]byte) {
	if !p.Executor.verifier.hasCapacity(from) {
		return
	}
	var unverified []*Request
	for index, requestDigest := range hashRequests(requests) {
		location, encoded := bundle.Location{Bundle: digest, Index: uint16(index)}, requests[index]
		known := p.Executor.findVerified(requestDigest)
		switch {
		case known != nil && known.location == bundle.Location{}:
			known.location = location
		case known == nil && p.waste.AdmitStalled(p.Scheduler.Now(), from, admission.MeasureCost(len(encoded))):
			unverified = append(unverified, &Request{Encoded: slices.Clone(encoded), Digest: requestDigest, location: location})
		}
	}
	p.verifyReceived(from, unverified, func(r *Request) {
		if p.Executor.findVerified(r.Digest) == nil {
			p.Executor.cache.addRequest(r)
		}
	})
}
