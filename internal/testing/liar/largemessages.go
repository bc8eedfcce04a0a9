package liar

import (
	"bytes"
	"encoding/binary"
	"fmt"
	"maps"
	"slices"
	"strings"
	"sync"

	"github.com/lomafreight/septet/internal/base/wire"
	"github.com/lomafreight/septet/internal/consensus/pbft"
	"github.com/lomafreight/septet/internal/crypto/issuer"
	"github.com/lomafreight/septet/internal/names"
	"github.com/lomafreight/septet/internal/net/transport"
	"github.com/lomafreight/septet/internal/replica/liveness"
	"github.com/lomafreight/septet/internal/replica/peermsg"
	"github.com/lomafreight/septet/internal/state"
	"github.com/lomafreight/septet/schema"
)

// This file holds the behaviours that send messages which are expensive to decode, and which their recipient discards.

const (
	// largeMessagesPerLane is the number of messages for each lane of each peer in one tick.
	largeMessagesPerLane = 2
	// maxGeneratedLength leaves room for the fields of fixed length that follow it.
	maxGeneratedLength = transport.MaxPeerPayloadLength - 64<<10
)

// A payloadSource builds its payloads at the first call.
type payloadSource = func() [][]byte

// getNestedProposal encodes the segments itself, since their lists exceed the limit of a CompactProposal together.
var getNestedProposal = sync.OnceValue(func() [][]byte {
	const segmentCount = 255
	payload := peermsg.Messages.Marshal(&peermsg.CompactProposal{Vote: pbft.Vote{Statement: pbft.Statement{Phase: pbft.PhasePrepare, Epoch: futureEpoch}}})
	binary.BigEndian.PutUint16(payload[len(payload)-2:], segmentCount)
	segment := wire.Marshal(&peermsg.Segment{Inline: make([][]byte, state.MaxBatchRequests)})
	return [][]byte{append(payload, bytes.Repeat(segment, segmentCount)...)}
})

// buildLargestBundles returns the longest and the densest Bundle, which wire.Generate cannot compress.
func buildLargestBundles() (payloads [][]byte) {
	for _, requestCount := range []int{maxGeneratedLength / schema.MaxRequestLength, peermsg.MaxForwardedRequests} {
		request := bytes.Repeat([]byte{1}, maxGeneratedLength/requestCount)
		payloads = append(payloads, peermsg.Messages.Marshal(&peermsg.Bundle{Requests: slices.Repeat([][]byte{request}, requestCount)}))
	}
	return payloads
}

// largestMessages has the longest and the densest payloads of each type of message between replicas, by its name.
var largestMessages = buildLargestMessages()

func buildLargestMessages() map[string]payloadSource {
	sources := map[string]payloadSource{}
	addSources(sources, peermsg.Messages.NewVariants(), func(m peermsg.Message) peermsg.Message { return m })
	addSources(sources, []pbft.Message{
		&pbft.Proposal{}, &pbft.Vote{}, &pbft.Certificate{}, &pbft.ViewChange{}, &pbft.NewView{},
		&pbft.Status{}, &pbft.Echo{}, &pbft.Checkpoint{}, &pbft.PayloadRequest{}, &pbft.PayloadReply{},
	}, func(m pbft.Message) peermsg.Message { return wrapConsensus(futureEpoch, m) })
	addSources(sources, issuer.Messages.NewVariants(), func(m issuer.Message) peermsg.Message {
		return &peermsg.Signing{Payload: issuer.Messages.Marshal(m)}
	})
	addSources(sources, liveness.Messages.NewVariants(), func(m wire.Message) peermsg.Message {
		return &peermsg.Liveness{Payload: liveness.Messages.Marshal(m)}
	})
	addSources(sources, []*names.PeerMessage{{}}, func(m *names.PeerMessage) peermsg.Message { return &peermsg.Freshness{Payload: wire.Marshal(m)} })
	sources["peermsg.Bundle"] = sync.OnceValue(buildLargestBundles)
	return sources
}

func addSources[M wire.Message](sources map[string]payloadSource, messages []M, wrap func(M) peermsg.Message) {
	for _, message := range messages {
		sources[strings.TrimPrefix(fmt.Sprintf("%T", message), "*")] = sync.OnceValue(func() (payloads [][]byte) {
			for _, hasEmptyStrings := range []bool{false, true} {
				wire.Generate(message, wire.GenerateOptions{MaxLength: maxGeneratedLength, HasEmptyStrings: hasEmptyStrings})
				payloads = append(payloads, peermsg.Messages.Marshal(wrap(message)))
			}
			return payloads
		})
	}
}

// ListMessageTypes returns the types of largest=TYPE, sorted.
func ListMessageTypes() []string { return slices.Sorted(maps.Keys(largestMessages)) }

// newLargestMessages returns the behaviour of largest=TYPE.
func newLargestMessages(messageType string) (*behaviour, error) {
	if largestMessages[messageType] == nil {
		return nil, fmt.Errorf("message type %q is unknown, expected one of %v", messageType, ListMessageTypes())
	}
	return &behaviour{onPeerTick: sendRepeatedly(largestMessages[messageType])}, nil
}

// sendRepeatedly returns a hook that sends the payloads of source on both lanes.
func sendRepeatedly(source payloadSource) func(*Liar, schema.MemberID) bool {
	return func(l *Liar, peer schema.MemberID) bool {
		payloads := source()
		for index := range largeMessagesPerLane {
			l.config.Network.Send(peer, transport.LaneBulk, payloads[index%len(payloads)])
			l.config.Network.Send(peer, transport.LaneControl, payloads[index%len(payloads)])
		}
		return true
	}
}
