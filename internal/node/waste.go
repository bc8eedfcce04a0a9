package node

import (
	"io"

	"github.com/lomafreight/septet/internal/admission"
	"github.com/lomafreight/septet/internal/state"
	"github.com/lomafreight/septet/schema"
)

// meanSampleInterval is the mean number of a sender's requests per signature that the leader checks.
const meanSampleInterval = 128

// sampleRequest checks the signatures of a random sample of what each peer forwards. An honest peer
// has checked them all, so one failure throttles the sender before its requests fill the pipeline.
// See journal/flooding-peers.md.
func (p *proposer) sampleRequest(from schema.MemberID, encoded []byte) {
	if p.unsampledCounts == nil {
		p.unsampledCounts = map[schema.MemberID]int{}
	}
	if p.unsampledCounts[from]++; from == p.peers.self || p.unsampledCounts[from] < 2*meanSampleInterval {
		return
	}
	var random [1]byte
	if _, err := io.ReadFull(p.config.Random, random[:]); !p.succeeded(err) {
		return
	}
	p.unsampledCounts[from] = int(random[0]) % (2 * meanSampleInterval)
	if refusal := state.VerifyRequests(p.chain.GenesisHash(), [][]byte{encoded})[0].Refusal; refusal != nil && refusal.Code == schema.Unauthorized {
		p.waste.ThrottleSender(p.scheduler.Now(), from)
	}
}

// An ownProposal records who gave this leader each request of a batch.
type ownProposal struct {
	term    term
	slot    uint64
	senders []schema.MemberID
}

// chargeWaste charges the requests of an executed batch that added no entry to their senders, if
// this replica proposed it, and otherwise to the leader.
func (p *proposer) chargeWaste(batch *preparedBatch, outcomes []state.Outcome) {
	now, own := p.scheduler.Now(), &p.proposals[batch.slot%pipelineDepth]
	isOwn := own.term == p.term && own.slot == batch.slot && len(own.senders) == len(outcomes)
	cost, waste := 0, 0
	for i, outcome := range outcomes {
		length := batch.lengths[i]
		if cost += admission.MeasureCost(length); outcome.Refusal == nil && !outcome.Duplicate {
			continue
		}
		waste += admission.MeasureCost(length)
		p.counters.WastedRequests++
		if isOwn && own.senders[i] != p.peers.self {
			p.waste.ChargeSender(now, own.senders[i], length)
		}
	}
	if p.term.leader != 0 && batch.Proposer == p.term.leader && p.waste.ChargeLeader(now, cost, waste) {
		p.complain("its batches hold mostly requests that add no entry")
	}
}
