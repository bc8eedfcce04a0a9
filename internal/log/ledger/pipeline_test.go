package ledger_test

import (
	"bytes"
	"fmt"
	"math/rand/v2"
	"sync"
	"testing"

	"github.com/lomafreight/septet/internal/base/arena"
	"github.com/lomafreight/septet/internal/log/ledger"
	"github.com/lomafreight/septet/internal/state"
	"github.com/lomafreight/septet/internal/testing/audittest"
	"github.com/lomafreight/septet/schema"
)

// A decidedSlot is a batch of the source, with the head and the snapshot that executing it must give.
type decidedSlot struct {
	ledger.Decision
	head     *schema.Head
	snapshot []byte
}

// decideRandomSlot issues, renews and releases instances. Its requests have one signature, which execution does not check.
func (f *fixture) decideRandomSlot(random *rand.Rand) decidedSlot {
	f.source.Time += 20
	slot, template := decidedSlot{Decision: ledger.Decision{Proposer: 1, Time: f.source.Time}}, f.source.Sign("host", audittest.NewIssue("a", "a", ""))
	var requests []*schema.Request
	for _, number := range random.Perm(400)[:random.IntN(200)] {
		request, issue := new(*template), audittest.NewIssue(fmt.Sprint("service-", number%7), fmt.Sprint("i", number), "10.0.0.1:443")
		if request.Operation = issue; random.IntN(4) == 0 {
			request.Operation = &schema.Release{Name: issue.Name}
		}
		requests, slot.Requests = append(requests, request), append(slot.Requests, state.VerifiedRequest{Request: request, ID: request.ID(f.source.GenesisHash())})
	}
	f.source.Execute(requests...)
	slot.head = f.source.Publish()
	slot.snapshot = f.encodeSnapshot(committedState{slot.head, f.source.Machine.View()})
	return slot
}

// runStages runs all slots, and seals and appends only the leading ones. Each stage has a goroutine, and so have the snapshots.
func (f *fixture) runStages(slots []decidedSlot, sealedCount, appendedCount int) {
	unsealed, sealed, durable := make(chan []*state.UnsealedBatch, len(slots)), make(chan []*state.Result, len(slots)), make(chan *ledger.Batch, len(slots))
	var stages sync.WaitGroup
	stages.Go(func() {
		for range sealedCount {
			sealed <- f.ledger.Seal(<-unsealed)
		}
	})
	stages.Go(func() {
		defer close(durable)
		for range appendedCount {
			batches, err := f.ledger.Append(<-sealed)
			if err != nil {
				f.Error(err)
				return
			}
			durable <- batches[0]
		}
	})
	stages.Go(func() {
		index := 0
		for batch := range durable {
			arena.Collect()
			var snapshot bytes.Buffer
			slot := &slots[index]
			if err := ledger.WriteSnapshot(&snapshot, slot.head, batch.View); err != nil || batch.Tree != slot.head.Tree || !bytes.Equal(snapshot.Bytes(), slot.snapshot) {
				f.Errorf("the batch of size %d has error %v, or differs from that of serial execution", slot.head.Size, err)
			}
			if index++; index%3 == 0 && (f.ledger.SaveSnapshot(slot.head, batch.View) != nil || f.ledger.Log.Maintain() != nil) {
				f.Errorf("the snapshot of size %d was not saved", slot.head.Size)
			}
		}
	})
	for _, slot := range slots {
		batches, err := f.ledger.Run([]ledger.Decision{slot.Decision})
		f.requireError(err, nil)
		unsealed <- batches
	}
	stages.Wait()
}

func TestCrashBetweenStagesKeepsExactlyTheAppendedSlots(t *testing.T) {
	t.Parallel()
	arena.EnablePoisoning()
	f, random := newFixture(t), rand.New(rand.NewPCG(1, 2))
	f.source.Execute(f.source.SignEnroll("host"))
	f.replayUntil(committedState{head: f.source.Publish()})
	var slots []decidedSlot
	for range 5 {
		for len(slots) < 8 {
			slots = append(slots, f.decideRandomSlot(random))
		}
		sealedCount := 1 + random.IntN(len(slots))
		appendedCount := 1 + random.IntN(sealedCount)
		f.runStages(slots, sealedCount, appendedCount)
		batches, expected := f.restartLedger().Batches, slots[appendedCount-1]
		if last := batches[len(batches)-1]; last.Tree != expected.head.Tree || !bytes.Equal(f.encodeSnapshot(committedState{expected.head, last.View}), expected.snapshot) {
			t.Fatalf("the ledger restarts with tree %v, expected %v and its state", last.Tree, expected.head.Tree)
		}
		slots = slots[appendedCount:]
	}
}
