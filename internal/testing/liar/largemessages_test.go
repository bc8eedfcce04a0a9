package liar_test

import (
	"maps"
	"runtime"
	"slices"
	"testing"
	"time"

	"github.com/lomafreight/septet/internal/net/transport"
	"github.com/lomafreight/septet/internal/testing/liar"
	"github.com/lomafreight/septet/internal/testing/sim"
	"github.com/lomafreight/septet/internal/testing/testutil"
)

// maxAllocationPerMessage stands for the time of one message on the loop, which a test cannot assert.
const maxAllocationPerMessage = 3 * transport.MaxPeerPayloadLength

func measureAllocation(run func()) uint64 {
	var before, after runtime.MemStats
	runtime.ReadMemStats(&before)
	run()
	runtime.ReadMemStats(&after)
	return after.TotalAlloc - before.TotalAlloc
}

// It is not parallel, since it counts the allocations of the process.
func TestNoMessageAllocatesMuchMoreThanAPayload(t *testing.T) {
	cluster := sim.New(sim.Options{Seed: *seedFlag})
	testutil.Must(cluster.Boot(requestInterval))
	recipient := cluster.Replicas[6].Node
	payloadsByType := map[string][][]byte{"large-proposals": {liar.GetNestedProposal()}}
	for _, messageType := range liar.ListMessageTypes() {
		payloadsByType[messageType] = liar.GetLargestPayloads(messageType)
	}
	for _, messageType := range slices.Sorted(maps.Keys(payloadsByType)) {
		for _, payload := range payloadsByType[messageType] {
			allocated := measureAllocation(func() { recipient.Receive(1, payload) })
			if len(payload) > transport.MaxPeerPayloadLength || allocated > maxAllocationPerMessage {
				t.Errorf("%s of %d bytes allocates %d, expected at most %d and %d", messageType, len(payload), allocated, transport.MaxPeerPayloadLength, maxAllocationPerMessage)
			}
		}
		testutil.RequireNoError(t, cluster.RunFor(100*time.Millisecond)) // so that the invalid ones do not mute their sender
	}
}

func TestLargestMessagesOfEachTypeStopNoRequest(t *testing.T) {
	s := newScenario(t, 1)
	s.workload.Avoid(s.liars...)
	for _, messageType := range liar.ListMessageTypes() {
		behaviour := "largest=" + messageType + ":to=" + s.honest[0].Name
		s.Lie(s.liars, behaviour)
		s.measureLatency(requestInterval)
		s.requireLies(behaviour)
	}
	s.checkLookups(s.workload)
}
