package bundle

import (
	"github.com/lomafreight/septet/internal/base/wire"
	"github.com/lomafreight/septet/internal/consensus/pbft"
	"github.com/lomafreight/septet/internal/replica/peermsg"
	"github.com/lomafreight/septet/internal/state"
	"github.com/lomafreight/septet/schema"
)

// A Location is a request's index in a bundle. It is zero for a request that arrived in none.
type Location struct {
	Bundle schema.Hash
	Index  uint16
}

// CompactProposal returns the proposal of batch for recipient, or nil if that holds none of its
// requests. Locations is parallel to batch.Requests.
func (e *Exchange) CompactProposal(recipient schema.MemberID, vote *pbft.Vote, batch *state.Batch, locations []Location) *peermsg.CompactProposal {
	segments := []peermsg.Segment{{}}
	for i, location := range locations {
		switch last := &segments[len(segments)-1]; {
		case last.Count > 0 && len(last.Inline) == 0 && location == Location{last.Bundle, last.Start + last.Count}:
			last.Count++
		case location.Bundle != schema.Hash{} && e.isHolder(recipient, location.Bundle):
			segments = append(segments, peermsg.Segment{Bundle: location.Bundle, Start: location.Index, Count: 1})
		default:
			last.Inline = append(last.Inline, batch.Requests[i])
		}
	}
	if len(segments) == 1 {
		return nil
	}
	return &peermsg.CompactProposal{Vote: *vote, Proposer: batch.Proposer, Time: batch.Time, Segments: segments}
}

// ExpandProposal returns the pbft.Proposal that compact stands for. If a bundle is missing, as after
// a restart, or the batch would be too large, it returns only the vote, for which the core fetches the batch.
func (e *Exchange) ExpandProposal(compact *peermsg.CompactProposal) pbft.Message {
	batch, length := state.Batch{Proposer: compact.Proposer, Time: compact.Time}, state.BatchOverhead
	for _, segment := range compact.Segments {
		stored, _ := e.stored.findValue(segment.Bundle)
		end, previousCount := int(segment.Start)+int(segment.Count), len(batch.Requests)
		if end > len(stored) {
			return &compact.Vote
		}
		batch.Requests = append(append(batch.Requests, stored[segment.Start:end]...), segment.Inline...)
		for _, request := range batch.Requests[previousCount:] {
			length += state.RequestOverhead + len(request)
		}
		if len(batch.Requests) > state.MaxBatchRequests || length > state.MaxBatchLength {
			return &compact.Vote
		}
	}
	return &pbft.Proposal{Vote: compact.Vote, Payload: wire.Append(make([]byte, 0, length), &batch)}
}
