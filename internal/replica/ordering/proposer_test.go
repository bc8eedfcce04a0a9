package ordering

import (
	"slices"
	"testing"
	"time"

	"github.com/lomafreight/septet/internal/consensus/admission"
	"github.com/lomafreight/septet/internal/replica/peermsg"
	"github.com/lomafreight/septet/schema"
)

type idleFrontend struct{}

func (idleFrontend) CountQueued() int   { return 0 }
func (idleFrontend) CountUnqueued() int { return 0 }
func (idleFrontend) FindOldestWaiting(func(*Request) time.Duration) (undecided, unproposed time.Duration) {
	return 0, 0
}
func (idleFrontend) IsLoadLight() bool          { return true }
func (idleFrontend) ForwardAgain()              {}
func (idleFrontend) ListUnproposed() []*Request { return nil }

func TestWatchedRequestAcrossAViewChange(t *testing.T) {
	f := newExecutorFixture(t)
	var p Proposer
	var replaced []schema.MemberID
	p.Init(ProposerConfig{
		Env: f.Env, Peers: &f.Peers, Frontend: idleFrontend{}, Consensus: new(Consensus), Executor: &f.executor,
		OnLeaderReplaced: func(leader schema.MemberID) { replaced = append(replaced, leader) },
	})
	batch := f.executor.prepareBatch(f.buildProposal(1, f.Source.SignEnroll("host").Marshal()), 2)
	f.Clock.RunFor(time.Second)
	p.startTerm(term{epoch: 1, leader: 2})
	p.watchRequest(3, f.executor.GetSlot(), batch.requests[0])
	f.Clock.RunFor(time.Second)
	for _, step := range []struct {
		name               string
		run                func()
		unproposedDuration time.Duration
		pooledCount        int
	}{
		{"proposal", func() { p.ObserveProposal(batch) }, 0, 0},
		{"view change", func() { p.startTerm(term{epoch: 1, view: 1, leader: 1}) }, time.Second, 1},
		{"late decision", func() { p.ObserveDecision(batch) }, 0, 0},
	} {
		step.run()
		if duration, count := p.measureUnproposed(), p.pool.Len(); duration != step.unproposedDuration || count != step.pooledCount {
			t.Errorf("%s: unproposed for %v with %d pooled, expected %v and %d", step.name, duration, count, step.unproposedDuration, step.pooledCount)
		}
	}
	if !slices.Equal(replaced, []schema.MemberID{2}) {
		t.Errorf("replaced leaders are %v, expected [2]", replaced)
	}
}

func TestSpacingFollowsLoadMoreThanDistance(t *testing.T) {
	const ms = time.Millisecond
	for _, test := range []struct{ commitLatency, roundTrip, expected time.Duration }{
		{0, 20 * ms, 2 * ms}, {24 * ms, 20 * ms, 4 * ms}, {48 * ms, 21 * ms, 8 * ms}, {96 * ms, 21 * ms, 16 * ms},
		{96 * ms, 48 * ms, 8 * ms}, {280 * ms, 140 * ms, 20 * ms}, {1000 * ms, 20 * ms, 60 * ms},
	} {
		if spacing := computeSpacing(test.commitLatency, test.roundTrip); spacing != test.expected {
			t.Errorf("spacing is %v for commits of %v and round trips of %v, expected %v", spacing, test.commitLatency, test.roundTrip, test.expected)
		}
	}
}

func TestLargeBatchHoldsBackOnlyUnwatchedRequests(t *testing.T) {
	const ms = time.Millisecond
	for _, test := range []struct {
		requestCount       int
		deadline, expected time.Duration
	}{{10, 300 * ms, ms}, {300, 300 * ms, 30 * ms}, {3000, 300 * ms, 60 * ms}, {3000, 90 * ms, 30 * ms}} {
		if hold := computeHold(test.requestCount, test.deadline); hold != test.expected {
			t.Errorf("hold is %v after %d requests with a deadline of %v, expected %v", hold, test.requestCount, test.deadline, test.expected)
		}
	}
	f := newExecutorFixture(t)
	p, now := f.newBackup(), f.Clock.Now()
	p.nextProposal, p.holdEnd = now+2*ms, now+60*ms
	p.addToPool(3, f.verifyRequest(f.Source.SignEnroll("unwatched")), false)
	if dueAt := p.getProposalTime(false); dueAt != p.holdEnd {
		t.Errorf("an unwatched request is due at %v, expected %v", dueAt, p.holdEnd)
	}
	p.addToPool(3, f.verifyRequest(f.Source.SignEnroll("watched")), true)
	if idle, busy := p.getProposalTime(false), p.getProposalTime(true); idle > now || busy != p.nextProposal {
		t.Errorf("a watched request is due at %v, and at %v behind an undecided slot, expected at once and at %v", idle, busy, p.nextProposal)
	}
}

func TestFullBatchIsProposedWithoutDelay(t *testing.T) {
	f := newExecutorFixture(t)
	p, now := f.newBackup(), f.Clock.Now()
	for number := range 2 * minUnheldRequests {
		p.delayNextProposal(2 * minUnheldRequests)
		if dueAt := p.getProposalTime(true); dueAt <= now {
			t.Fatalf("a pool of %d requests is due at %v, expected after %v", number, dueAt, now)
		}
		p.pool.Add(3, schema.Hash{byte(number), byte(number >> 8)}, nil, nil, false)
	}
	p.delayNextProposal(2 * minUnheldRequests)
	if dueAt := p.getProposalTime(true); dueAt > now {
		t.Errorf("a pool as large as the last batch is due at %v, expected %v", dueAt, now)
	}
}

func TestWatchThatItsProposalHasOvertakenAwaitsNoOther(t *testing.T) {
	f := newExecutorFixture(t)
	p := f.newBackup()
	batch := f.executor.prepareBatch(f.buildProposal(1, f.Source.SignEnroll("host").Marshal()), 2)
	f.Clock.RunFor(time.Second)
	p.ObserveProposal(batch)
	isWatched := p.watchRequest(3, f.executor.GetSlot(), batch.requests[0])
	f.Clock.RunFor(time.Second)
	if duration := p.measureUnproposed(); !isWatched || duration != 0 {
		t.Errorf("isWatched is %t and the request is unproposed for %v, expected true and 0", isWatched, duration)
	}
}

// A faulty member can submit the requests of a bundle to the leader as a client, while that bundle waits for acknowledgements.
func TestOnlyABundleIsNotChargedForARequestThatWasJustLogged(t *testing.T) {
	for _, isBundle := range []bool{true, false} {
		f := newExecutorFixture(t)
		p, request := f.newBackup(), f.Source.SignEnroll("host").Marshal()
		f.decideSlot(1, request)
		f.Clock.RunFor(time.Second)
		for range admission.MaxSenderCost {
			p.waste.ChargeSender(f.Clock.Now(), 3, 0)
		}
		if isBundle {
			p.ReceiveBundle(3, schema.Hash{1}, [][]byte{request})
		} else {
			p.ReceiveForward(3, &peermsg.Forward{Requests: [][]byte{request}})
		}
		f.Clock.RunFor(time.Millisecond)
		if isThrottled := !p.waste.Admit(f.Clock.Now(), 3, 1<<20); isThrottled == isBundle {
			t.Errorf("isBundle is %t and isThrottled is %t, expected them to differ", isBundle, isThrottled)
		}
	}
}

// Long requests evict each other from the cache, so a faulty member can have them checked in a cycle.
func TestBundlesThatRepeatALoggedRequestAreCharged(t *testing.T) {
	f := newExecutorFixture(t)
	p, request := f.newBackup(), f.Source.SignEnroll("host").Marshal()
	f.decideSlot(1, request)
	f.Clock.RunFor(time.Second)
	for range admission.MaxSenderCost {
		p.waste.ChargeSender(f.Clock.Now(), 3, 0)
	}
	for range f.executor.GetSize() + 1 {
		f.executor.cache = requestCache{}
		p.ReceiveBundle(3, schema.Hash{1}, [][]byte{request})
		f.Clock.RunFor(0)
	}
	if p.waste.Admit(f.Clock.Now(), 3, 1<<20) {
		t.Errorf("the sender is not throttled after more checks than the %d entries of the log", f.executor.GetSize())
	}
}
