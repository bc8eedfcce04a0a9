package ordering

import (
	"testing"
	"time"
)

func TestWastedRequestSuspendsPredictions(t *testing.T) {
	f := newExecutorFixture(t)
	request := f.Source.SignEnroll("host").Marshal()
	const wastedOffset = 2
	for offset := uint64(1); offset <= wastedOffset+predictionPause; offset++ {
		proposal := f.buildProposal(offset)
		if offset == wastedOffset {
			proposal = f.buildProposal(offset, request, request)
		}
		index, isPredictable := f.executor.PredictFirstIndex(proposal.Slot)
		if expected := offset <= wastedOffset || offset == wastedOffset+predictionPause; isPredictable != expected || index != f.executor.GetSize() {
			t.Fatalf("prediction at offset %d is (%d, %t), expected (%d, %t)", offset, index, isPredictable, f.executor.GetSize(), expected)
		}
		f.executor.enqueueDecision(term{epoch: f.GetChain().Epoch()}, proposal)
		f.Clock.RunFor(time.Second)
	}
}
