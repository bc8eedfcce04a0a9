package statesync_test

import (
	"slices"
	"testing"
	"time"

	"github.com/lomafreight/septet/internal/base/sched"
	"github.com/lomafreight/septet/internal/replica/peermsg"
	"github.com/lomafreight/septet/internal/replica/statesync"
	"github.com/lomafreight/septet/internal/state"
	"github.com/lomafreight/septet/internal/testing/envtest"
	"github.com/lomafreight/septet/internal/testing/testutil"
	"github.com/lomafreight/septet/schema"
)

// A meteredScheduler adds workTime to the virtual clock, on which work takes no time.
type meteredScheduler struct {
	sched.Scheduler
	workTime time.Duration
}

func (s *meteredScheduler) Now() time.Duration { return s.Scheduler.Now() + s.workTime }

func TestShortRepliesTakeAQuarterOfACore(t *testing.T) {
	r := envtest.NewReplica(t)
	scheduler := &meteredScheduler{Scheduler: r.Clock}
	r.Scheduler = scheduler
	var syncer statesync.Syncer
	syncer.Init(statesync.Config{Env: r.Env, Peers: &r.Peers, IsBusy: func() bool { return true }}, r.Stored)
	for scheduler.Now() < 5*time.Minute {
		syncer.EnqueueReply(2, func() peermsg.Message {
			scheduler.workTime += 100 * time.Millisecond
			return new(peermsg.Tiles)
		})
		r.Clock.RunFor(10 * time.Millisecond)
	}
	if share := scheduler.workTime.Seconds() / scheduler.Now().Seconds(); share < 0.24 || share > 0.26 {
		t.Errorf("one peer took %.2f of a core, expected 0.25", share)
	}
}

// A byteCounter adds up what is sent.
type byteCounter struct {
	*envtest.Peers
	byteCount int
}

func (c *byteCounter) SendEncoded(_ schema.MemberID, payload []byte) { c.byteCount += len(payload) }

func TestBusySourceServesFasterWhileNoHeadCommits(t *testing.T) {
	for _, test := range []struct {
		isCommitting      bool
		peerCount         int
		expectedMegabytes float64
	}{{true, 1, 8}, {true, 2, 16}, {false, 1, 32}, {false, 2, 32}, {false, 6, 48}} {
		r := envtest.NewReplica(t)
		var syncer statesync.Syncer
		network, reply := &byteCounter{Peers: &r.Peers}, &peermsg.SnapshotPart{Data: make([]byte, 1<<20)}
		syncer.Init(statesync.Config{Env: r.Env, Peers: network, IsBusy: func() bool { return true }}, r.Stored)
		r.Clock.RunFor(time.Second)
		for range 50 {
			if test.isCommitting {
				syncer.ObserveCommit([]*state.View{r.GetView()})
			}
			for id := range test.peerCount {
				syncer.EnqueueReply(schema.MemberID(2+id), func() peermsg.Message { return reply })
			}
			r.Clock.RunFor(20 * time.Millisecond)
		}
		if share := float64(network.byteCount) / (1 << 20) / test.expectedMegabytes; share < 0.9 || share > 1.1 {
			t.Errorf("%+v: %d bytes were sent in a second", test, network.byteCount)
		}
	}
}

// A faulty leader can fill a batch with short requests whose entries have long terms.
func TestFetchReturnsTheLongestBatch(t *testing.T) {
	r := envtest.NewReplica(t)
	var syncer statesync.Syncer
	network := &fragmentJoiner{Peers: &r.Peers, t: t}
	syncer.Init(statesync.Config{Env: r.Env, Peers: network, IsBusy: func() bool { return true }}, r.Stored)
	start, seal := r.Ledger.Log.Size(), schema.MarshalEntry(new(schema.Seal))
	entries := append(slices.Repeat([][]byte{make([]byte, peermsg.MaxBatchBytes/state.MaxBatchEntries)}, state.MaxBatchEntries-1), seal)
	_, err := r.Ledger.Log.Append(entries)
	r.RequireNoError(err)
	r.RequireNoError(syncer.Receive(2, &peermsg.FetchEntries{Start: start, Goal: r.Ledger.Log.Size()}))
	r.Clock.RunFor(time.Minute)
	if reply, _ := network.reply.(*peermsg.Entries); reply == nil || len(reply.Entries) != len(entries) {
		t.Errorf("the reply is a %T without the whole batch, expected its %d entries", network.reply, len(entries))
	}
}

// A fragmentJoiner holds the last reply, as its recipient decodes it.
type fragmentJoiner struct {
	*envtest.Peers
	t         *testing.T
	fragments peermsg.Reassembly
	reply     peermsg.Message
}

func (j *fragmentJoiner) SendEncoded(_ schema.MemberID, payload []byte) {
	var err error
	j.reply, err = peermsg.Messages.Unmarshal(payload)
	if fragment, isFragment := j.reply.(*peermsg.Fragment); isFragment {
		j.reply, err = j.fragments.AddFragment(fragment)
	}
	testutil.RequireNoError(j.t, err)
}
