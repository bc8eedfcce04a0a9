package state

import (
	"fmt"
	"testing"

	"github.com/lomafreight/septet/schema"
)

func TestCheckRequestsAgreesWithCheck(t *testing.T) {
	t.Parallel()
	h := newServingHarness(t)
	agents := []*testProcess{h.startAgent("h1"), h.startAgent("h2")}
	logged := agents[0].signIssue("held", "10.0.0.1:80")
	h.accept(logged)
	requests := []*schema.Request{logged, agents[1].signIssue("held", ""), h.sign("unknown", makeIssue("a", ""))}
	for i := range 3 * prefetchCount {
		requests = append(requests, agents[i/5%2].signIssue(fmt.Sprint("i", i), ""))
	}
	verified := append(h.verify(requests...), VerifyRequests(h.hash, [][]byte{{0xff}})...)
	view, refusedCount := h.getView(), 0
	for i, outcome := range view.CheckRequests(verified) {
		if _, isLogged := view.FindRequest(&verified[i]); outcome.Duplicate != isLogged {
			t.Errorf("request %d has Duplicate %t, expected %t", i, outcome.Duplicate, isLogged)
		}
		refusal := outcome.Refusal
		requireEqual(t, fmt.Sprint("refusal of request ", i), fmt.Sprint(refusal), fmt.Sprint(view.Check(&verified[i])))
		if refusal != nil {
			refusedCount++
		}
	}
	requireEqual(t, "number of refused requests", refusedCount, 3)
}
