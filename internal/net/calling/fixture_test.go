package calling_test

import (
	"errors"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/lomafreight/septet/internal/base/sched"
	"github.com/lomafreight/septet/internal/net/calling"
	"github.com/lomafreight/septet/schema"
)

const (
	roundTrip     = 10 * time.Millisecond
	commitLatency = 50 * time.Millisecond
)

var errConnectionRefused = errors.New("connection refused")

type attempt = calling.Attempt[*replica]

// A behaviour runs one round trip after an attempt has started.
type behaviour func(*fixture, *attempt)

type replica struct {
	id        schema.MemberID
	site      string
	behaviour behaviour
	// dialErr, unless nil, fails dials.
	dialErr error
	// dropsDials leaves every dial pending.
	dropsDials bool
	state      calling.ConnectionState
	pending    map[*attempt]bool

	dialCount, requiredCount, optionalCount int
}

// A fixture is one host in site a, with seven replicas in three sites.
type fixture struct {
	*testing.T
	sched.Virtual
	caller *calling.Caller[*replica]
	// replicas is in the order of the first ranking.
	replicas    []*replica
	resultCount int
	rejections  [][]calling.Failure[*replica]
}

func newFixture(t *testing.T) *fixture { return newSeededFixture(t, 1) }

func newSeededFixture(t *testing.T, seed uint64) *fixture {
	f := &fixture{T: t}
	var replicas []calling.Replica[*replica]
	for i, site := range []string{"a", "a", "a", "b", "b", "c", "c"} {
		r := &replica{id: schema.MemberID(i + 1), site: site, behaviour: serveAfter(commitLatency), pending: map[*attempt]bool{}}
		replicas = append(replicas, calling.DescribeReplica(r, &schema.Member{Datacenter: site}, "a"))
	}
	f.caller = calling.New(calling.Config[*replica]{
		Scheduler: &f.Virtual, Random: rand.New(rand.NewPCG(seed, 2)),
		GetConnectionState: func(r *replica) calling.ConnectionState { return r.state },
		Disconnect:         func(r *replica) { r.state = calling.Disconnected },
	}, replicas, 2)
	f.replicas = f.caller.RankReplicas()
	return f
}

func (f *fixture) sendAttempt(a *attempt) (cancel func()) {
	r := a.Replica
	r.pending[a] = true
	if r.state == calling.Disconnected {
		r.dialCount++
		r.state = calling.Connecting
	}
	f.After(roundTrip, func() {
		if r.dropsDials {
			return
		}
		if r.state != calling.Connected && r.dialErr != nil {
			r.state = calling.Disconnected
			f.finishAttempt(a, r.dialErr)
			return
		}
		r.state = calling.Connected
		if a.IsOptional {
			r.optionalCount++
		} else {
			r.requiredCount++
		}
		r.behaviour(f, a)
	})
	return func() { delete(r.pending, a) }
}

func (f *fixture) finishAttempt(a *attempt, err error) {
	if !a.Replica.pending[a] {
		return
	}
	if err == nil {
		f.resultCount++
	}
	delete(a.Replica.pending, a)
	a.Finish(a.Replica.id, err)
}

func (f *fixture) startCall(call *calling.Call[*replica]) *calling.Call[*replica] {
	call.Send = f.sendAttempt
	call.Reject = func(refusals []calling.Failure[*replica]) { f.rejections = append(f.rejections, refusals) }
	f.caller.Start(call)
	return call
}

func (f *fixture) startRead() { f.startCall(new(calling.Call[*replica])) }

// startRequests starts count redundant calls and returns the last.
func (f *fixture) startRequests(count int) (last *calling.Call[*replica]) {
	for range count {
		last = f.startCall(&calling.Call[*replica]{IsRedundant: true})
	}
	return last
}

func (f *fixture) requireResults(count int, timeout time.Duration) {
	f.Helper()
	if !f.RunUntil(timeout, func() bool { return f.resultCount >= count }) {
		f.Fatalf("%d calls have a result after %v, expected %d", f.resultCount, timeout, count)
	}
}

// sumCounts returns a replica that holds the totals of all counts.
func (f *fixture) sumCounts() (sum replica) {
	for _, r := range f.replicas {
		sum.dialCount += r.dialCount
		sum.requiredCount += r.requiredCount
		sum.optionalCount += r.optionalCount
	}
	return sum
}

func (f *fixture) countConnections() int {
	return len(slices.DeleteFunc(slices.Clone(f.replicas), func(r *replica) bool { return r.state != calling.Connected }))
}

func (f *fixture) getRank(r *replica) int { return slices.Index(f.caller.RankReplicas(), r) }

func (f *fixture) expectBetween(name string, value, minimum, maximum int) {
	f.Helper()
	if value < minimum || value > maximum {
		f.Errorf("%s is %d, expected %d to %d", name, value, minimum, maximum)
	}
}

func (f *fixture) expectEqual(name string, value, expected int) {
	f.Helper()
	f.expectBetween(name, value, expected, expected)
}

func setBehaviour(replicas []*replica, b behaviour) {
	for _, r := range replicas {
		r.behaviour = b
	}
}

func setDialError(replicas []*replica, err error) {
	for _, r := range replicas {
		r.dialErr, r.state = err, calling.Disconnected
	}
}

func serveAfter(delay time.Duration) behaviour {
	return func(f *fixture, a *attempt) {
		a.Acknowledge()
		f.After(delay, func() { f.finishAttempt(a, nil) })
	}
}

// replyAfter is serveAfter without an acknowledgement.
func replyAfter(delay time.Duration) behaviour {
	return func(f *fixture, a *attempt) { f.After(delay, func() { f.finishAttempt(a, nil) }) }
}

// serveEvery returns the behaviour of a queue that delivers one result in each interval.
func serveEvery(interval time.Duration) behaviour {
	var idleAt time.Duration
	return func(f *fixture, a *attempt) {
		idleAt = max(idleAt, f.Now()) + interval
		serveAfter(idleAt-f.Now())(f, a)
	}
}

func failWith(err error) behaviour {
	return func(f *fixture, a *attempt) { f.finishAttempt(a, err) }
}

func refuseWith(code schema.RefusalCode, retryAfter time.Duration) behaviour {
	return failWith(&schema.Refusal{Code: code, RetryAfter: retryAfter})
}

// serveUnderLoad declines optional attempts, and serves required ones after wait.
func serveUnderLoad(wait time.Duration) behaviour {
	return func(f *fixture, a *attempt) {
		if a.IsOptional {
			refuseWith(schema.Overloaded, wait/4)(f, a)
		} else {
			serveAfter(wait)(f, a)
		}
	}
}

func ignoreAttempt(*fixture, *attempt)      {}
func discardAttempt(_ *fixture, a *attempt) { a.Acknowledge() }
