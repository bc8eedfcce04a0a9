package liar

import (
	"bytes"
	"sync"

	"github.com/lomafreight/septet/internal/consensus/pbft"
	"github.com/lomafreight/septet/internal/net/transport"
	"github.com/lomafreight/septet/internal/replica/peermsg"
	"github.com/lomafreight/septet/internal/state"
	"github.com/lomafreight/septet/schema"
)

// This file holds the behaviours that send messages of about 4 MiB, which their recipient decodes and discards.

// largeMessagesPerLane is the number of messages for each lane of each peer in one tick.
const largeMessagesPerLane = 2

var getLargeProposal = sync.OnceValue(func() []byte {
	proposal := &peermsg.CompactProposal{Vote: pbft.Vote{Statement: pbft.Statement{Phase: pbft.PhasePrepare, Epoch: futureEpoch}}}
	for range 255 {
		proposal.Segments = append(proposal.Segments, peermsg.Segment{Inline: make([][]byte, state.MaxBatchRequests)})
	}
	return peermsg.Messages.Marshal(proposal)
})

var getLargeBundle = sync.OnceValue(func() []byte {
	bundle := new(peermsg.Bundle)
	for range 380 {
		bundle.Requests = append(bundle.Requests, bytes.Repeat([]byte{1}, schema.MaxRequestLength))
	}
	return peermsg.Messages.Marshal(bundle)
})

// sendRepeatedly returns a hook that sends the result of getPayload on both lanes.
func sendRepeatedly(getPayload func() []byte) func(*Liar, schema.MemberID) bool {
	return func(l *Liar, peer schema.MemberID) bool {
		for range largeMessagesPerLane {
			l.config.Network.Send(peer, transport.LaneBulk, getPayload())
			l.config.Network.Send(peer, transport.LaneControl, getPayload())
		}
		return true
	}
}
