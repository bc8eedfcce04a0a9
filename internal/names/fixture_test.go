package names_test

import (
	"slices"
	"testing"
	"time"

	"github.com/lomafreight/septet/internal/base/sched"
	"github.com/lomafreight/septet/internal/names"
	"github.com/lomafreight/septet/internal/state/nametrie"
	"github.com/lomafreight/septet/internal/testing/namestest"
	"github.com/lomafreight/septet/schema"
)

const oneWayDelay = 10 * time.Millisecond

var webQuery = names.Query{Service: "web"}

// A fixture is a cluster in virtual time with the services web and db, and one resolver.
type fixture struct {
	*testing.T
	*namestest.Cluster
	clock    *sched.Virtual
	resolver *names.Resolver
	client   *namestest.Client
}

func newFixture(t *testing.T, config names.ResolverConfig) *fixture {
	f := &fixture{T: t, clock: new(sched.Virtual)}
	f.Cluster = namestest.NewCluster(f.clock, oneWayDelay)
	f.Commit(slices.Concat(namestest.MakeEndpoints("web", 3), namestest.MakeEndpoints("db", 2))...)
	f.resolver, f.client = f.NewResolver(config)
	return f
}

func (f *fixture) resolve(query names.Query) (answer names.Answer, err error) {
	f.Helper()
	callCount := 0
	f.resolver.Resolve(query, func(a names.Answer, e error) { answer, err, callCount = a, e, callCount+1 })
	if !f.clock.RunUntil(10*time.Second, func() bool { return callCount > 0 }) || callCount != 1 {
		f.Fatalf("Resolve(%v) called back %d times in 10 s, expected once", query, callCount)
	}
	return answer, err
}

// requireCurrent resolves a service and checks that the answer is fresh and is the committed set.
func (f *fixture) requireCurrent(service string) names.Answer {
	f.Helper()
	answer, err := f.resolve(names.Query{Service: service, All: true})
	if err != nil {
		f.Fatalf("resolve %s: %v", service, err)
	}
	if expected := nametrie.ListEndpoints(f.Trie, service); !slices.Equal(answer.Endpoints, expected) || answer.Stale || !answer.Complete {
		f.Fatalf("answer for %s is %v (stale %t), expected %v", service, answer.Endpoints, answer.Stale, expected)
	}
	return answer
}

// requireNoRefusal looks up a cached query every 10 ms for duration.
func (f *fixture) requireNoRefusal(query names.Query, duration time.Duration) {
	f.Helper()
	for end := f.clock.Now() + duration; f.clock.Now() < end; f.clock.RunFor(10 * time.Millisecond) {
		if _, err := f.resolver.Lookup(query); err != nil {
			f.Fatalf("lookup at %v: %v", f.clock.Now(), err)
		}
	}
}

func (f *fixture) setDown(down bool, ids ...schema.MemberID) {
	for _, id := range ids {
		f.Replicas[id-1].Down = down
	}
}

func makeRemoval(service, instance string) schema.Endpoint {
	return schema.Endpoint{InstanceName: schema.InstanceName{Service: service, Instance: instance}}
}
