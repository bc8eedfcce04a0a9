package names_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/lomafreight/septet/internal/names"
	"github.com/lomafreight/septet/internal/testing/namestest"
)

// The primary claims an overload, which delays the hedges, and answers just before the first of those.
func TestFalseOverloadRefusesNoUncachedName(t *testing.T) {
	const serviceCount = 200
	for _, interval := range []time.Duration{1100 * time.Millisecond, 2 * time.Second} {
		for _, delay := range []time.Duration{900 * time.Millisecond, 1300 * time.Millisecond, 1800 * time.Millisecond} {
			f := newFixture(t, names.ResolverConfig{})
			endpoints := namestest.MakeServices(serviceCount, 1)
			f.Commit(endpoints...)
			f.requireCurrent("web")
			f.Replicas[0].AlterReply = func(reply *names.SyncReply) { reply.RefreshInterval = interval }
			f.clock.RunFor(3 * time.Second)
			f.Replicas[0].ReplyDelay = delay
			f.clock.RunFor(time.Minute)
			answerCount := 0
			for service := range serviceCount {
				f.resolver.Resolve(names.Query{Service: fmt.Sprint("s", service)}, func(_ names.Answer, err error) {
					if err == nil {
						answerCount++
					}
				})
			}
			f.clock.RunFor(time.Minute)
			if answerCount != serviceCount {
				t.Errorf("interval %v, delay %v: %d lookups were answered, expected %d", interval, delay, answerCount, serviceCount)
			}
		}
	}
}

func TestResolverLeavesAnUnresponsiveLiarWhenTheLoadEnds(t *testing.T) {
	for seconds := 10; seconds < 60; seconds += 13 {
		f := newFixture(t, names.ResolverConfig{})
		f.requireCurrent("web")
		setCongested := func(isCongested bool) {
			for _, replica := range f.Replicas {
				replica.IsCongested = isCongested
			}
		}
		setCongested(true)
		f.Replicas[0].ReplyDelay = time.Hour
		f.clock.RunFor(time.Duration(seconds) * time.Second)
		setCongested(false)
		if !f.clock.RunUntil(names.MaxStaleness, func() bool { return f.resolver.Status().TTL > 0 }) {
			t.Fatalf("the resolver is stale %v after a load of %d s", names.MaxStaleness, seconds)
		}
		f.clock.RunFor(names.MaxStaleness)
		f.requireNoRefusal(allWebQuery, time.Minute)
	}
}
