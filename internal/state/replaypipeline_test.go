package state

import (
	"context"
	"fmt"
	"testing"

	"github.com/lomafreight/septet/schema"
)

// withdrawFleet registers instanceCount endpoints on hostCount hosts and marks all of those down. It returns
// a Machine in the state before the marks, and the entries from there on.
func (h *harness) withdrawFleet(hostCount, instanceCount int) (before *Machine, entries [][]byte) {
	hostKeys, ids := h.startFleet(hostCount)
	requests := make([]VerifiedRequest, instanceCount)
	for number := range requests {
		name, host := schema.InstanceName{Service: fmt.Sprint("web-", number/25), Instance: fmt.Sprint("i", number)}, number*7919%hostCount
		requests[number] = h.makeUnsigned(hostKeys[host], &schema.Register{Name: name, Address: "10.0.0.1:1", Incarnation: schema.IncarnationID(ids[host])})
	}
	h.executeUnsigned(requests)
	before = h.restoreMachine()
	for marks := h.verify(h.signMarks(hostCount)...); len(marks) > 0 || h.getView().HasQueuedEndpoints(); marks = marks[min(len(marks), 1):] {
		entries = append(entries, h.machine.Execute(1, h.now, marks[:min(len(marks), 1)]).Entries...)
	}
	return before, entries
}

// replayInPipeline returns the largest number of name updates in one group.
func (h *harness) replayInPipeline(machine *Machine, entries [][]byte) (maxUpdateCount int) {
	replayer := machine.NewReplayer()
	replayer.FirstViewSize = h.getView().LogSize()
	runs := SplitRuns(machine.View().LogSize(), func(yield func([][]byte, error) bool) { yield(entries, nil) })
	for group, err := range replayer.RunStages(context.Background(), runs, SkipSignatures) {
		h.requireNoError(err)
		_, err = replayer.Finish(group, func(*SealedBatch, *View) error { return nil })
		h.requireNoError(err)
		maxUpdateCount = max(maxUpdateCount, len(group.updates[partEndpoints]))
	}
	requireEqual(h, "seal after the replay", machine.View().Seal(), h.getView().Seal())
	return maxUpdateCount
}

func TestReplayOfAWithdrawalHoldsBoundedGroups(t *testing.T) {
	t.Parallel()
	const instanceCount = 20_000
	h := newServingHarness(t)
	machine, entries := h.withdrawFleet(200, instanceCount)
	if count := h.replayInPipeline(machine, entries); count > 3*maxUnrequestedChanges/2 {
		t.Errorf("a group has %d updates of names, expected at most %d", count, 3*maxUnrequestedChanges/2)
	}
	if count := machine.View().CountUnrequestedChanges(); count < 3*instanceCount {
		t.Errorf("the replay counts %d unrequested changes, expected at least %d", count, 3*instanceCount)
	}
}

// BenchmarkReplayOfAWithdrawal takes the flags of BenchmarkRegionLoss, and loses all hosts.
func BenchmarkReplayOfAWithdrawal(b *testing.B) {
	for b.Loop() {
		b.StopTimer()
		h := newServingHarness(b)
		machine, entries := h.withdrawFleet(*hostCount, *instanceCount)
		b.StartTimer()
		b.ReportMetric(float64(h.replayInPipeline(machine, entries)), "updates/group")
		b.ReportMetric(float64(machine.View().CountUnrequestedChanges()), "changes")
	}
}
