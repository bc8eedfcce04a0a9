package trust

import (
	"runtime"
	"slices"
	"testing"
	"time"
	"weak"

	"github.com/lomafreight/septet/internal/base/sched"
	"github.com/lomafreight/septet/internal/net/protocol"
	"github.com/lomafreight/septet/internal/testing/testutil"
	"github.com/lomafreight/septet/schema"
	"github.com/lomafreight/septet/verify/verifytest"
)

// A slowPeer is a logPeer that answers after a second.
type slowPeer struct {
	logPeer
	callCount int
}

func (p *slowPeer) Call(scope *sched.Scope, message protocol.Message, done func(protocol.Message, error)) {
	p.callCount++
	scope.After(time.Second, func() { p.logPeer.Call(scope, message, done) })
}

func newSlowSession(t *testing.T) (*generationFixture, *slowPeer, *Session) {
	peer := &slowPeer{logPeer: logPeer{log: verifytest.NewLog(7)}}
	f := newGenerationFixture(peer.log, new(sharedFile))
	testutil.RequireNoError(t, f.syncWith(peer.logPeer))
	return f, peer, f.NewSession(f.env.Lifetime, peer)
}

func makeFutureReply(length int) *protocol.Committed {
	return &protocol.Committed{Receipt: schema.Receipt{Head: schema.Head{Seal: schema.Seal{Epoch: 1000}}}, Signed: make([]byte, length)}
}

func TestRepliesOfUnknownEpochsWaitOnlyUpToALimitOfBytes(t *testing.T) {
	f, _, session := newSlowSession(t)
	const fittingCount = 4
	for range 2 { // The first round must leave no charge.
		var errs []error
		for range fittingCount + 1 {
			session.PrepareReply(makeFutureReply(maxWaitingByteCount/fittingCount), func(err error) { errs = append(errs, err) })
		}
		if len(errs) != 1 {
			t.Fatalf("%d replies have ended before the download, expected 1", len(errs))
		}
		testutil.RequireErrorIs(t, errs[0], errTooManyWaiters)
		f.clock.RunFor(time.Minute)
		if len(errs) != fittingCount+1 {
			t.Fatalf("%d replies have ended, expected %d", len(errs), fittingCount+1)
		}
	}
}

func TestCancelledWaiterReleasesItsReply(t *testing.T) {
	f, _, session := newSlowSession(t)
	for range 3 {
		reply := makeFutureReply(maxWaitingByteCount)
		pointer := weak.Make(reply)
		cancel := session.PrepareReply(reply, func(err error) { t.Errorf("a cancelled wait has ended with the error %v", err) })
		cancel()
		runtime.GC()
		if pointer.Value() != nil {
			t.Error("the session retains a reply whose wait is cancelled")
		}
	}
	f.clock.RunFor(time.Minute)
}

func TestRejectionsOfAnUnknownEpochShareTheirDownloads(t *testing.T) {
	f, peer, session := newSlowSession(t)
	const rejectionCount = 100
	endedCount := 0
	for range rejectionCount {
		session.PrepareReply(&protocol.Rejection{Epoch: 1000}, func(error) { endedCount++ })
	}
	f.clock.RunFor(time.Minute)
	if endedCount != rejectionCount || peer.callCount != 2 {
		t.Errorf("%d waits have ended after %d downloads, expected %d after 2", endedCount, peer.callCount, rejectionCount)
	}
}

func TestReplyUnderALaterEpochFetchesThatEpoch(t *testing.T) {
	for _, reply := range []protocol.HeadReply{&protocol.Committed{}, &protocol.RegistrationsReply{}, &protocol.CheckpointReply{}, &protocol.GrantReply{}, &protocol.StateChunkReply{}} {
		f, peer, session := newSlowSession(t)
		peer.log.RotateKey(2)
		*reply.GetHead() = *peer.log.Commit()
		var errs []error
		session.PrepareReply(reply, func(err error) { errs = append(errs, err, f.GetChain().VerifyHead(reply.GetHead())) })
		f.clock.RunFor(time.Minute)
		if !slices.Equal(errs, []error{nil, nil}) {
			t.Errorf("the wait of a %T and the check of its head give %v, expected no error", reply, errs)
		}
	}
}
