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

// A reply has the whole batches within replyLength entries, and takes one round.
const replyLength, replyCount, roundDuration = 2560, 24, 400 * time.Millisecond

// commitLongGap commits batches whose lengths take turns among batchLengths.
func (f *fixture) commitLongGap(batchLengths ...int) {
	template := f.Source.Sign("host", audittest.NewIssue("a", "a", ""))
	for batch, entryCount := 0, 0; entryCount < replyCount*replyLength; batch++ {
		requests := make([]*schema.Request, batchLengths[batch%len(batchLengths)]-1) // Replay checks no signature.
		for i := range requests {
			requests[i] = new(*template)
			requests[i].Operation = &schema.Deregister{Name: schema.InstanceName{Service: "a", Instance: fmt.Sprint("i", batch, "-", i)}}
		}
		f.Source.Execute(requests...)
		entryCount += len(requests) + 1
	}
	f.target = f.Source.Publish()
	for _, source := range f.Peers.List() {
		source.Announced.Size = f.target.Size
	}
}

func (f *fixture) buildReply(request peermsg.FetchEntries, isShortest bool) *peermsg.Entries {
	entries := testutil.Must(f.Source.Store.ReadEntries(request.Start, min(request.Start+replyLength, request.Goal), 1<<30))
	if isShortest {
		entries = entries[:slices.IndexFunc(entries, schema.IsSeal)+1]
	}
	for !schema.IsSeal(entries[len(entries)-1]) {
		entries = entries[:len(entries)-1]
	}
	return &peermsg.Entries{FetchEntries: request, Entries: entries, Proof: testutil.Must(f.Source.Store.ProveConsistency(request.Start+int64(len(entries)), request.Goal))}
}

// countRounds fetches the gap from sources that each answer one fetch in a round, and of which faulty have fault.
func (f *fixture) countRounds(faulty []schema.MemberID, fault string) (roundCount int) {
	isAnswered := map[int]bool{}
	for ; f.Ledger.Log.Size() < f.target.Size && roundCount < 10*replyCount; roundCount++ {
		for range replyCount {
			f.syncer.ContinueCatchUp()
		}
		f.Clock.RunFor(roundDuration)
		hasAnswered := map[schema.MemberID]bool{}
		for index, source := range f.Peers.Recipients {
			isFaulty := slices.Contains(faulty, source)
			if isAnswered[index] || hasAnswered[source] || isFaulty && fault == "silent" {
				continue
			}
			isAnswered[index], hasAnswered[source] = true, true
			reply := f.buildReply(*f.Peers.Sent[index].(*peermsg.FetchEntries), isFaulty && fault == "short")
			if isFaulty && fault == "forged" {
				reply.Entries[0] = reply.Entries[len(reply.Entries)-1]
			}
			f.RequireNoError(f.syncer.Receive(source, reply))
		}
	}
	return roundCount
}

// One fetch at a time takes a round for each reply, and more for each faulty source in its turn.
func TestLongGapIsFetchedFromSeveralSourcesAtOnce(t *testing.T) {
	t.Parallel()
	for _, test := range []struct {
		fault         string
		batchLengths  []int
		maxRoundCount int
	}{
		{"none", []int{128}, replyCount / 2},
		{"silent", []int{128}, replyCount},
		{"forged", []int{128}, replyCount},
		{"short", []int{128}, replyCount},
		{"none", []int{1100, 1400, 1900, 700, 1700}, replyCount / 2}, // as in a storm
	} {
		f, faulty := newFixture(t), []schema.MemberID{3, 4}
		f.commitLongGap(test.batchLengths...)
		roundCount := f.countRounds(faulty, test.fault)
		t.Logf("%+v: %d rounds, %d fetches", test, roundCount, len(f.Peers.Sent))
		if roundCount > test.maxRoundCount {
			t.Errorf("%+v: %d of %d entries took %d rounds", test, f.Ledger.Log.Size(), f.target.Size, roundCount)
		}
		if slices.ContainsFunc(f.Peers.Culprits, func(id schema.MemberID) bool { return test.fault != "forged" || !slices.Contains(faulty, id) }) {
			t.Errorf("%+v: culprits are %v, expected only sources of forged entries", test, f.Peers.Culprits)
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
