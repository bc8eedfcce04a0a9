package ingress

import (
	"fmt"
	"testing"
	"time"

	"github.com/lomafreight/septet/internal/consensus/admission"
	"github.com/lomafreight/septet/internal/crypto/issuer"
	"github.com/lomafreight/septet/schema"
)

func TestOnlyAccountsWithFewRequestsSignInTheInteractiveLane(t *testing.T) {
	var queue admission.SharedQueue[*submission]
	submitRequests := func(account admission.Account, count int) (last *submission) {
		for range count {
			last = &submission{queue: &queue}
			last.Verified.Request = &schema.Request{Operation: &schema.Issue{}}
			last.pushTicket(admission.Payer{Account: account})
		}
		return last
	}
	few, many := submitRequests("few", maxInteractiveRequests), submitRequests("many", maxInteractiveRequests+1)
	if few.selectLane() != issuer.InteractiveLane || many.selectLane() != issuer.BulkLane {
		t.Errorf("lanes are %d and %d, expected InteractiveLane and BulkLane", few.selectLane(), many.selectLane())
	}
	if lane, isNeeded := selectHeadLane([]*submission{many, few, many}); !isNeeded || lane != issuer.InteractiveLane {
		t.Errorf("the shared head has lane %d and isNeeded %v, expected InteractiveLane and true", lane, isNeeded)
	}
}

func TestBacklogOfSmallHostsSignsInTheBulkLane(t *testing.T) {
	for hostCount, expected := range map[int]issuer.Lane{1: issuer.InteractiveLane, 199: issuer.BulkLane} {
		f := newRelayFixture(t)
		f.closeWindow()
		for index := range 400 {
			host := fmt.Sprint("host-", index%hostCount)
			f.submitRelayed(f.frontend.NewClient(getKey(host)), 1, host, f.signRegister(host, index))
		}
		quiet := f.frontend.NewClient(getKey("host-199"))
		f.submitRelayed(quiet, 1, "host-199", f.signRegister("host-199", 0))
		f.Clock.RunFor(time.Millisecond)
		s := quiet.awaited[1].submission
		for !s.inWindow {
			f.frontend.moveToWindow(popSubmission(&f.frontend.queue))
		}
		if lane := s.selectLane(); lane != expected {
			t.Errorf("beside the backlog of %d hosts the lane is %d, expected %d", hostCount, lane, expected)
		}
	}
}
