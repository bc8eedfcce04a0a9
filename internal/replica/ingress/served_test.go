package ingress

import (
	"testing"
	"time"

	"github.com/lomafreight/septet/internal/net/protocol"
	"github.com/lomafreight/septet/schema"
)

func TestIndexSetForgetsNoIndex(t *testing.T) {
	const capacity = 64 * int64(len(indexSet{}))
	var set indexSet
	for _, index := range []int64{70, 70 + capacity, 71} {
		set.addIndex(index)
	}
	for index, expected := range map[int64]bool{6: false, 70: true, 71: true, 70 + capacity: true, 71 + capacity: false, 70 + 2*capacity: false} {
		if set.hasIndex(index) != expected {
			t.Errorf("hasIndex(%d) is %v, expected %v", index, !expected, expected)
		}
	}
}

func TestOnlyTheAuthorsFirstReplayIsNoWaste(t *testing.T) {
	f := newFixture(t)
	own, foreign := f.Source.SignEnroll("own"), f.Source.SignEnroll("foreign")
	f.Source.Execute(own, foreign)
	head := f.Source.Publish()
	f.Stored.Batches = f.ReplaySource()
	f.initFrontend()
	for index, step := range []struct {
		request *schema.Request
		key     schema.PublicKey
		isWaste bool
	}{{own, own.Author, false}, {own, own.Author, true}, {foreign, schema.PublicKey{1}, true}} {
		if refusal := f.frontend.NewClient(step.key).Submit(1, step.request.Marshal(), func(protocol.Message) {}); refusal != nil {
			t.Fatal(refusal)
		}
		f.Clock.RunFor(time.Millisecond)
		if isWaste := f.frontend.completion.awaitingHead[0].isReplay; isWaste != step.isWaste {
			t.Errorf("replay %d is waste: %v, expected %v", index, isWaste, step.isWaste)
		}
		f.frontend.ObserveCommit(head)
		f.Clock.RunFor(time.Millisecond)
	}
}
