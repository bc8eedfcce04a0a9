package transport

import (
	"slices"
	"testing"

	"github.com/lomafreight/septet/internal/net/protocol"
	"github.com/lomafreight/septet/internal/testing/testutil"
)

// The first process stays up in place of a network that delivers its last segment late.
func TestLateMessageOfAnEndedProcessDoesNotFollowThoseOfItsSuccessor(t *testing.T) {
	t.Parallel()
	first, recipient, ca := newPair(t)
	startNodes(recipient, first)
	waitUntil(t, "both lanes are connected", func() bool { return first.getRemote(2).links[LaneBulk].current.Load() != nil })
	first.waitForChannel(recipient, protocol.ChannelNormal)
	oldConn := first.getRemote(2).links[LaneControl].current.Load()
	successor := newNode(t, 1, ca)
	successor.directory = first.directory
	startNodes(successor)
	successor.waitForChannel(recipient, protocol.ChannelNormal)
	requireDelivery(first, recipient, LaneControl)
	requireDelivery(successor, recipient, LaneControl)
	requireDelivery(first, recipient, LaneBulk)

	testutil.RequireNoError(t, oldConn.writeFrames(encodeSequence(1, 8)))
	waitUntil(t, "the late message is handled", func() bool { return oldConn.ctx.Err() != nil || recipient.countMessages(LaneControl) > 2 })
	requireDelivery(successor, recipient, LaneControl)
	recipient.runLocked(func() {
		if sequences := recipient.sequences[LaneControl]; slices.Contains(sequences, 1) {
			t.Errorf("the delivered sequences are %v, expected no 1 after the successor's message", sequences)
		}
	})
}
