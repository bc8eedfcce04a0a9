package names_test

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/lomafreight/septet/internal/base/sched"
	"github.com/lomafreight/septet/internal/names"
	"github.com/lomafreight/septet/internal/testing/namestest"
	"github.com/lomafreight/septet/internal/testing/testutil"
	"github.com/lomafreight/septet/schema"
)

// newLongCacheFixture returns a resolver that watches 4 MB of names, and the query of the last.
func newLongCacheFixture(t *testing.T) (f *fixture, last names.Query) {
	f = newFixture(t, names.ResolverConfig{})
	for service := range 2 {
		last = names.Query{Service: fmt.Sprint("s", service), All: true}
		f.Commit(makeLongEndpoints(last.Service, 8000)...)
		testutil.Must(f.resolver.Watch(last, func(names.Answer, error) {}))
	}
	f.clock.RunFor(5 * time.Second)
	testutil.Must(f.resolver.Lookup(last))
	return f, last
}

func TestRefusalsOfLiarsDoNotPreventARestart(t *testing.T) {
	t.Parallel()
	for first := range 7 {
		f, _ := newLongCacheFixture(t)
		liars := []schema.MemberID{f.Replicas[first].ID, f.Replicas[(first+1)%7].ID}
		f.client.Tier = names.NewTier(refusingTransport{f.client, f.clock, liars})
		f.client.IsPartitioned, f.client.LinkRate = true, slowLinkRate
		f.Commit(namestest.MakeEndpoints("unrelated", 1)...)
		f.clock.RunFor(30 * time.Second)
		f.client.IsPartitioned = false
		if !f.clock.RunUntil(2*time.Minute, func() bool { return f.resolver.Status().TTL > 0 }) {
			t.Errorf("with the liars %v, the resolver has the status %+v, expected a fresh head", liars, f.resolver.Status().Err)
		}
	}
}

func TestResolverKeepsItsCacheThroughALossOfTheQuorum(t *testing.T) {
	t.Parallel()
	f, last := newLongCacheFixture(t)
	setDown := func(isDown bool) {
		for _, replica := range f.Replicas[4:] {
			replica.Down = isDown
		}
	}
	setDown(true)
	f.clock.RunFor(time.Minute)
	setDown(false)
	if !f.clock.RunUntil(15*time.Second, func() bool { return f.resolver.Status().TTL > 0 }) {
		t.Fatalf("the resolver has the status %+v, expected a fresh head", f.resolver.Status())
	}
	if _, err := f.resolver.Lookup(last); err != nil {
		t.Errorf("%s is not cached: %v", last.Service, err)
	}
}

// A refusingTransport lets each of liars claim that it has no quorum, also across a partition from the others.
type refusingTransport struct {
	*namestest.Client
	clock *sched.Virtual
	liars []schema.MemberID
}

func (r refusingTransport) Sync(member schema.MemberID, payload []byte, reply func([]byte, error)) {
	if member == r.liars[0] || member == r.liars[1] {
		r.clock.After(time.Millisecond, func() { reply(nil, schema.Refuse(schema.Unavailable, "no quorum")) })
	} else {
		r.Client.Sync(member, payload, reply)
	}
}

// watchServices commits endpoints and watches their services. The result reports whether all have a fresh answer.
func (f *fixture) watchServices(endpoints []schema.Endpoint) (hasAllAnswers func() bool) {
	f.Commit(endpoints...)
	var queries []names.Query
	for _, endpoint := range slices.CompactFunc(slices.Clone(endpoints), func(a, b schema.Endpoint) bool { return a.Service == b.Service }) {
		queries = append(queries, names.Query{Service: endpoint.Service})
		testutil.Must(f.resolver.Watch(names.Query{Service: endpoint.Service}, func(names.Answer, error) {}))
	}
	f.clock.RunFor(5 * time.Second)
	return func() bool {
		return !slices.ContainsFunc(queries, func(query names.Query) bool {
			_, err := f.resolver.Lookup(query)
			return err != nil
		})
	}
}

// outlastRetention partitions the resolver until no server has its version.
func (f *fixture) outlastRetention() {
	f.client.IsPartitioned = true
	f.Commit(namestest.MakeEndpoints(fmt.Sprint("unrelated", f.Log.Head.Size), 1)...)
	f.clock.RunFor(20 * time.Second)
	f.client.IsPartitioned = false
}

func TestResolverReturnsToASlowServerInOneSync(t *testing.T) {
	t.Parallel()
	for _, serviceCount := range []int{100, 400} {
		f := newFixture(t, names.ResolverConfig{})
		hasAllAnswers := f.watchServices(namestest.MakeServices(serviceCount, 32))
		for _, replica := range f.Replicas {
			replica.ReplyDelay = time.Second
		}
		for absence := range 3 {
			f.outlastRetention()
			if !f.clock.RunUntil(15*time.Second, func() bool { return f.resolver.Status().TTL > 0 }) || !hasAllAnswers() {
				t.Fatalf("after absence %d, the first fresh head lacks some of %d names: %+v", absence, serviceCount, f.resolver.Status())
			}
			f.clock.RunFor(5 * time.Second)
		}
	}
}

// The selection is just short enough to be tried as a whole.
func TestWholeSelectionDoesNotKeepASlowLinkStale(t *testing.T) {
	t.Parallel()
	for linkRate, timeout := range map[int]time.Duration{slowLinkRate: 15 * time.Second, slowLinkRate / 4: 90 * time.Second} {
		f := newFixture(t, names.ResolverConfig{})
		var endpoints []schema.Endpoint
		for service := range 56 {
			endpoints = append(endpoints, makeLongEndpoints(fmt.Sprint("s", service), 32)...)
		}
		f.watchServices(endpoints)
		f.client.LinkRate = linkRate
		f.outlastRetention()
		returnedAt, freshSince := f.clock.Now(), f.clock.Now()
		for ; f.clock.Now() < freshSince+30*time.Second; f.clock.RunFor(100 * time.Millisecond) {
			if f.resolver.Status().TTL == 0 {
				freshSince = f.clock.Now()
			}
			if freshSince > returnedAt+timeout {
				t.Fatalf("at %d bytes a second, the resolver is stale %v after its return", linkRate, timeout)
			}
		}
		t.Logf("at %d bytes a second, the resolver stays fresh from %v after its return", linkRate, freshSince-returnedAt)
	}
}
