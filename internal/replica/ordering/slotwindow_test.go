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

func TestOnlyALargeExecutableMarkAnnouncesEndpointUpdates(t *testing.T) {
	f := newExecutorFixture(t)
	for _, test := range []struct {
		indexCount             uint32
		isExecutable, expected bool
	}{{minLargeMark - 1, true, false}, {minLargeMark, false, false}, {minLargeMark, true, true}} {
		p, mark, slot := f.newBackup(), new(schema.MarkIncarnationsDown), f.executor.GetSlot()+1
		p.term.leader = f.Peers.GetSelf()
		for index := range test.indexCount {
			mark.Poll.Indexes.Append(index)
		}
		request := f.verifyRequest(f.Source.SignEnroll("host"))
		request.Verified.Operation, request.checkedForSlot, request.isExecutable = mark, slot, test.isExecutable
		p.ObserveProposal(&Batch{Slot: slot, requests: []*Request{{}}, err: errVerifying})
		p.ObserveProposal(&Batch{Slot: slot, proposer: p.term.leader, requests: []*Request{request}})
		if p.expectsEndpointUpdates() != test.expected {
			t.Errorf("expectsEndpointUpdates returns %v for %+v", !test.expected, test)
		}
	}
}
