package statesync_test

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/lomafreight/septet/internal/replica/peermsg"
	"github.com/lomafreight/septet/internal/testing/audittest"
	"github.com/lomafreight/septet/internal/testing/testutil"
	"github.com/lomafreight/septet/schema"
)

// A reply has replyLength entries, which is a whole number of batches, and takes one round.
const replyLength, replyCount, roundDuration = 1280, 24, 400 * time.Millisecond

func (f *fixture) commitLongGap() {
	template := f.Source.Sign("host", audittest.NewIssue("a", "a", ""))
	for batch := range replyCount * replyLength / 128 {
		requests := make([]*schema.Request, 127) // Replay checks no signature.
		for i := range requests {
			requests[i] = new(*template)
			requests[i].Operation = &schema.Deregister{Name: schema.InstanceName{Service: "a", Instance: fmt.Sprint("i", batch, "-", i)}}
		}
		f.Source.Execute(requests...)
	}
	f.target = f.Source.Publish()
	for _, source := range f.Peers.List() {
		source.Announced.Size = f.target.Size
	}
}

func (f *fixture) buildReply(request peermsg.FetchEntries) *peermsg.Entries {
	entries := testutil.Must(f.Source.Store.ReadEntries(request.Start, min(request.Start+replyLength, request.Goal), 1<<30))
	for !schema.IsSeal(entries[len(entries)-1]) {
		entries = entries[:len(entries)-1]
	}
	return &peermsg.Entries{FetchEntries: request, Entries: entries, Proof: testutil.Must(f.Source.Store.ProveConsistency(request.Start+int64(len(entries)), request.Goal))}
}

func TestLongGapIsFetchedFromSeveralSourcesAtOnce(t *testing.T) {
	t.Parallel()
	for _, fault := range []string{"none", "silent", "forged"} {
		f := newFixture(t)
		f.commitLongGap()
		faulty, roundCount := []schema.MemberID{3, 4}, 0
		for answeredCount := 0; f.Ledger.Log.Size() < f.target.Size && roundCount < 10*replyCount; roundCount++ {
			for range replyCount {
				f.syncer.ContinueCatchUp()
			}
			f.Clock.RunFor(roundDuration)
			for sentCount := len(f.Peers.Sent); answeredCount < sentCount; answeredCount++ {
				source, reply := f.Peers.Recipients[answeredCount], f.buildReply(*f.Peers.Sent[answeredCount].(*peermsg.FetchEntries))
				if slices.Contains(faulty, source) && fault == "forged" {
					reply.Entries[len(reply.Entries)-2] = reply.Entries[0]
				}
				if !slices.Contains(faulty, source) || fault != "silent" {
					f.RequireNoError(f.syncer.Receive(source, reply))
				}
			}
		}
		// One fetch at a time takes a round for each reply, and more for each faulty source in its turn.
		if maxCount := map[string]int{"none": replyCount / 2, "silent": replyCount, "forged": replyCount}[fault]; roundCount > maxCount {
			t.Errorf("fault %s: %d of %d entries took %d rounds, expected all in %d", fault, f.Ledger.Log.Size(), f.target.Size, roundCount, maxCount)
		}
		if slices.ContainsFunc(f.Peers.Culprits, func(id schema.MemberID) bool { return fault != "forged" || !slices.Contains(faulty, id) }) {
			t.Errorf("fault %s: culprits are %v, expected only sources of forged entries", fault, f.Peers.Culprits)
		}
	}
}

func TestLargeStateReplaysAGapForWhichASmallOneFetchesASnapshot(t *testing.T) {
	for leafCount, expectsSnapshot := range map[int]bool{100_000: true, 3_000_000: false} {
		f := newFixture(t)
		f.leafCount, f.target = leafCount, &schema.Head{Tree: schema.Tree{Size: 1_000_000}, Seal: f.target.Seal}
		for _, source := range f.Peers.List() {
			source.Announced.Size = f.target.Size
		}
		f.syncer.ContinueCatchUp()
		if _, isSnapshot := f.Peers.Sent[0].(*peermsg.FetchSnapshot); isSnapshot != expectsSnapshot {
			t.Errorf("with %d leaves the first fetch is a %T, expected a snapshot: %t", leafCount, f.Peers.Sent[0], expectsSnapshot)
		}
	}
}
