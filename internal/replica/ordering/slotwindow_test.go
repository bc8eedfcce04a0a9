package ordering

import (
	"testing"
	"time"

	"github.com/lomafreight/septet/schema"
)

// The slowest member of the quorum executes one slot at a time, between its decision and its cosignature.
func TestSlotWindowKeepsTheSlowestMemberBusyAndItsQueueShort(t *testing.T) {
	const ms, roundTrip, duration = time.Millisecond, 70 * time.Millisecond, 10 * time.Second
	for _, executionTime := range []time.Duration{30 * ms, 60 * ms, 125 * ms, 180 * ms} {
		type slot struct{ proposedAt, committedAt time.Duration }
		var window slotWindow
		var inFlight []slot
		var idleAt, busyTime, longestLatency time.Duration
		for now := time.Duration(0); now < duration; now += ms {
			for ; len(inFlight) > 0 && inFlight[0].committedAt <= now; inFlight = inFlight[1:] {
				window.observeCommit(now-inFlight[0].proposedAt, roundTrip)
				busyTime, longestLatency = busyTime+executionTime, max(longestLatency, now-inFlight[0].proposedAt)
			}
			if len(inFlight) < window.getSize() {
				idleAt = max(idleAt, now+2*roundTrip) + executionTime
				inFlight = append(inFlight, slot{now, idleAt + roundTrip/2})
			}
		}
		if busyTime < duration*9/10 || longestLatency > 900*ms {
			t.Errorf("with slots of %v the member is busy for %v of %v, and a slot takes up to %v; expected 90%% and at most 900 ms", executionTime, busyTime, duration, longestLatency)
		}
	}
}

func TestOnlyALargeMarkAnnouncesEndpointUpdates(t *testing.T) {
	f := newExecutorFixture(t)
	for _, indexCount := range []int{minLargeMark - 1, minLargeMark} {
		p, mark := f.newBackup(), new(schema.MarkIncarnationsDown)
		p.term.leader = f.Peers.GetSelf()
		for index := range uint32(indexCount) {
			mark.Poll.Indexes.Append(index)
		}
		request := f.verifyRequest(f.Source.SignEnroll("host"))
		request.Verified.Operation = mark
		p.ObserveProposal(&Batch{Slot: f.executor.GetSlot() + 1, proposer: p.term.leader, requests: []*Request{request}})
		if isExpected := p.expectsEndpointUpdates(); isExpected != (indexCount == minLargeMark) {
			t.Errorf("after a mark of %d incarnations, expectsEndpointUpdates returns %v", indexCount, isExpected)
		}
	}
}
