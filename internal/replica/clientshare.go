package replica

import (
	"time"

	"golang.org/x/time/rate"

	"github.com/lomafreight/septet/internal/base/fairshare"
	"github.com/lomafreight/septet/internal/base/sched"
)

// A share may have refusalBurst calls refused at once, and refusalRate per second. Beyond that its
// calls wait, for at most maxCallPause after the last refusal.
const (
	refusalRate, refusalBurst = 1000, 10_000
	maxCallPause              = time.Second
)

// A clientShare paces the calls of one account by its refusals. Fair turns on the loop do not bound those,
// since a signature is checked elsewhere. It runs on the loop.
type clientShare struct {
	loop     *sched.Loop
	account  string
	refusals *rate.Limiter
	// delayedCalls is bounded by the frames that the account's connections may retain.
	delayedCalls []func()
}

func newClientShare(loop *sched.Loop, account string) *clientShare {
	return &clientShare{loop: loop, account: account, refusals: rate.NewLimiter(refusalRate, refusalBurst)}
}

func (s *clientShare) chargeRefusal() {
	if s.getCallPause() < maxCallPause {
		s.refusals.Reserve()
	}
}

// getCallPause returns the time until the share is within its rate of refusals, or 0.
func (s *clientShare) getCallPause() time.Duration {
	return max(0, time.Duration(-s.refusals.Tokens()/refusalRate*float64(time.Second)))
}

// runCall runs handle after the account's earlier calls, and once it is within its rate of refusals.
func (s *clientShare) runCall(handle func()) {
	if len(s.delayedCalls) == 0 && s.getCallPause() == 0 {
		handle()
		return
	}
	s.delayedCalls = append(s.delayedCalls, handle)
	if len(s.delayedCalls) == 1 {
		s.scheduleDelayedCall()
	}
}

func (s *clientShare) scheduleDelayedCall() {
	post := func() { s.loop.PostForClient(fairshare.PriorityRequest, s.account, s.runDelayedCall) }
	if pause := s.getCallPause(); pause > 0 {
		time.AfterFunc(pause, post)
	} else {
		post()
	}
}

func (s *clientShare) runDelayedCall() {
	s.delayedCalls[0]()
	s.delayedCalls[0], s.delayedCalls = nil, s.delayedCalls[1:]
	if len(s.delayedCalls) > 0 {
		s.scheduleDelayedCall()
	}
}
