package ingress

import (
	"testing"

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
