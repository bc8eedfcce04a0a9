package names_test

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/lomafreight/septet/internal/names"
	"github.com/lomafreight/septet/internal/testing/namestest"
)

func TestResolveLatestSeesEveryEarlierCommitWithoutWaitingForTheRefresh(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		f := newFixture(t, names.ResolverConfig{})
		posted := make(chan func(), 10)
		blocking, query := names.NewBlocking(f.resolver, func(callback func()) { posted <- callback }), names.Query{Service: "late", All: true}
		f.requireCurrent("web")
		// The caller reads the virtual clock, which is not safe for concurrent use, so it must block before each event.
		waitForCaller := func() bool { synctest.Wait(); return false }
		for count := 1; count < 40; count++ {
			f.clock.RunFor(time.Duration(count*count) * 7 * time.Millisecond)
			f.Commit(namestest.MakeEndpoints("late", count)...)
			answers, startedAt := make(chan names.Answer, 1), f.clock.Now()
			go func() {
				answer, _ := blocking.ResolveLatest(t.Context(), query)
				answers <- answer
			}()
			for synctest.Wait(); len(answers) == 0; synctest.Wait() {
				if len(posted) > 0 {
					(<-posted)()
				} else if f.clock.RunUntil(time.Millisecond, waitForCaller); f.clock.Now() > startedAt+names.RefreshInterval/2 {
					t.Fatalf("lookup %d has no answer after %v", count, f.clock.Now()-startedAt)
				}
			}
			if answer := <-answers; answer.Record == nil || len(answer.Endpoints) != count {
				t.Fatalf("the answer is %+v, expected %d endpoints", answer.Record, count)
			}
		}
	})
}
