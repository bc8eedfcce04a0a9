package statesync_test

import (
	"slices"
	"testing"
	"time"

	"github.com/lomafreight/septet/internal/log/ledger"
	"github.com/lomafreight/septet/internal/replica/peermsg"
	"github.com/lomafreight/septet/internal/replica/statesync"
	"github.com/lomafreight/septet/internal/state"
	"github.com/lomafreight/septet/internal/testing/envtest"
	"github.com/lomafreight/septet/schema"
)

// A fixture is a Syncer whose ledger is one batch behind target, which all peers announce.
type fixture struct {
	*envtest.Replica
	syncer        statesync.Syncer
	target        *schema.Head
	mayAppend     bool
	recoveredSize int64
	leafCount     int
}

func newFixture(t *testing.T) *fixture {
	f := &fixture{Replica: envtest.NewReplica(t), mayAppend: true}
	f.target = f.CommitEnrolment("host")
	for _, source := range f.Peers.List() {
		source.Announced.Size = f.target.Size
	}
	f.syncer.Init(statesync.Config{
		Env: f.Env, Peers: &f.Peers, IsBusy: func() bool { return false }, HasWaitingClients: func() bool { return false },
		GetProgress: func() statesync.Progress {
			return statesync.Progress{Size: f.Ledger.Log.Size(), Target: f.target, LeafCount: f.leafCount, MayAppend: f.mayAppend, IsLearner: true, MinReliableSize: f.recoveredSize}
		},
		GetCommitted: func() (*schema.Head, *state.View) { return f.Stored.Head, f.GetView() },
		AppendFetched: func(job func() ([]*ledger.Batch, error), done func(bool)) {
			batches, err := job()
			f.RequireNoError(err)
			done(len(batches) > 0)
		},
	}, f.Stored)
	return f
}

// answerFetch has the recipient of the last fetch reply with entries, and returns that source.
func (f *fixture) answerFetch(entries [][]byte) schema.MemberID {
	source, request := f.Peers.LastRecipient, f.Peers.Sent[len(f.Peers.Sent)-1].(*peermsg.FetchEntries)
	f.RequireNoError(f.syncer.Receive(source, &peermsg.Entries{FetchEntries: *request, Entries: entries}))
	return source
}

func TestEntriesOfAForkAreRefusedAndAnotherSourceIsAsked(t *testing.T) {
	f, fork := newFixture(t), envtest.NewReplica(t)
	fork.CommitEnrolment("another-host")
	f.syncer.ContinueCatchUp()
	liar := f.answerFetch(fork.ReadMissingEntries())
	if f.Ledger.Log.Size() != f.Stored.Head.Size || !slices.Equal(f.Peers.Culprits, []schema.MemberID{liar}) {
		t.Fatalf("size is %d and culprits are %v, expected %d and member %d", f.Ledger.Log.Size(), f.Peers.Culprits, f.Stored.Head.Size, liar)
	}
	f.syncer.ContinueCatchUp()
	source := f.answerFetch(f.ReadMissingEntries())
	if source == liar || f.Ledger.Log.Size() != f.target.Size {
		t.Errorf("size is %d after a reply of member %d, expected %d from another member than %d", f.Ledger.Log.Size(), source, f.target.Size, liar)
	}
}

func TestSilentSourcesAreAskedInTurn(t *testing.T) {
	f := newFixture(t)
	for index, expected := range f.Peers.List() {
		f.syncer.ContinueCatchUp()
		f.syncer.ContinueCatchUp()
		if len(f.Peers.Sent) != index+1 || f.Peers.LastRecipient != expected.ID {
			t.Fatalf("fetch %d went to member %d, expected fetch %d to member %d", len(f.Peers.Sent), f.Peers.LastRecipient, index+1, expected.ID)
		}
		f.Clock.RunFor(time.Minute)
	}
}

func TestLogGrowsOnlyWhileItMay(t *testing.T) {
	f := newFixture(t)
	f.syncer.ContinueCatchUp()
	f.mayAppend = false
	f.answerFetch(f.ReadMissingEntries())
	if f.Ledger.Log.Size() != f.Stored.Head.Size || len(f.Peers.Sent) != 1 {
		t.Errorf("size is %d after %d fetches, expected %d after 1", f.Ledger.Log.Size(), len(f.Peers.Sent), f.Stored.Head.Size)
	}
}

func TestExcessFetchesOfOnePeerAreDropped(t *testing.T) {
	f := newFixture(t)
	for range 1000 {
		f.RequireNoError(f.syncer.Receive(2, &peermsg.FetchEntries{Goal: f.GetSize()}))
	}
	f.Clock.RunFor(time.Minute)
	if count := len(f.Peers.Sent); count == 0 || count > 10 {
		t.Fatalf("%d fetches were answered, expected 1 to 10", count)
	}
	if count := len(f.Peers.Sent[0].(*peermsg.Entries).Entries); int64(count) != f.GetSize() {
		t.Errorf("reply has %d entries, expected %d", count, f.GetSize())
	}
}

// A dropped head that is smaller than the boundary of its epoch verifies under every chain.
func TestGoalOfAnEndedEpochBecomesItsBoundary(t *testing.T) {
	f := newFixture(t)
	f.target = envtest.NewReplica(t).CommitEnrolment("another-host")
	f.syncer.ContinueCatchUp()
	f.answerFetch(f.ReadMissingEntries())

	f.Source.RotateKey(1)
	f.target = f.Source.GetHead()
	f.syncer.ContinueCatchUp()
	f.answerFetch(f.ReadMissingEntries())
	if f.Ledger.Log.Size() != f.target.Size {
		t.Errorf("size is %d, expected %d", f.Ledger.Log.Size(), f.target.Size)
	}
}

// The only reachable source refuses the entries, and offers a head below the boundary.
func TestSnapshotBelowARecoveredBoundaryIsNotFetched(t *testing.T) {
	for _, isRecovered := range []bool{false, true} {
		f, fork := newFixture(t), envtest.NewReplica(t)
		offered := fork.CommitEnrolment("another-host")
		edge, err := fork.Source.Store.ExportEdge(offered.Size)
		f.RequireNoError(err)
		f.Source.RotateKey(1)
		f.target = f.Source.GetHead()
		if isRecovered {
			f.recoveredSize = f.target.Size
		}
		for _, source := range f.Peers.List() {
			source.Announced.Size = 0
		}
		f.Peers.List()[0].Announced.Size = f.target.Size

		f.syncer.ContinueCatchUp()
		liar := f.answerFetch(nil)
		f.Clock.RunFor(time.Minute)
		f.syncer.ContinueCatchUp()
		f.RequireNoError(f.syncer.Receive(liar, &peermsg.SnapshotPart{Head: offered, Data: edge}))
		f.Clock.RunFor(time.Second)
		request, isFetch := f.Peers.Sent[len(f.Peers.Sent)-1].(*peermsg.FetchSnapshot)
		if isFetched := isFetch && request.Size == offered.Size; isFetched == isRecovered {
			t.Errorf("with a recovered size of %d, fetched = %v for size %d", f.recoveredSize, isFetched, offered.Size)
		}
	}
}

// The sources were restored to a head before the last boundary of the chain, and have pruned the entries of the goal.
func TestSnapshotIsRequestedBelowALostBoundary(t *testing.T) {
	f := newFixture(t)
	f.syncer.ContinueCatchUp()
	f.Source.RotateKey(1)
	for _, source := range f.Peers.List() {
		source.Announced.Size = f.Source.GetHead().Size
	}
	f.Source.RotateKey(2)
	f.target = f.Source.GetHead()
	for range 2 * len(f.Peers.List()) {
		f.answerFetch(nil)
		f.Clock.RunFor(time.Second)
		f.syncer.ContinueCatchUp()
		for _, message := range f.Peers.Sent {
			if _, isFetch := message.(*peermsg.FetchSnapshot); isFetch {
				return
			}
		}
	}
	t.Error("no snapshot was requested after every source had refused the entries")
}
