package ingress

import (
	"testing"

	"github.com/lomafreight/septet/schema"
)

func TestFinalRefusalThatALaterStateMayNotGiveNeedsACurrentView(t *testing.T) {
	s := &submission{waiters: []*waiter{{client: new(Client)}}}
	for code, expected := range map[schema.RefusalCode]bool{
		schema.Unauthorized: true, schema.NotFound: true, schema.Conflict: true, schema.SenderLimit: true, schema.QuotaExceeded: true,
		schema.IncarnationEnded: false, schema.Malformed: false, schema.Superseded: false, schema.Expired: false, schema.Overloaded: false, schema.Unavailable: false,
	} {
		if actual := s.needsCurrentView(&schema.Refusal{Code: code}); actual != expected {
			t.Errorf("needsCurrentView is %t for the code %q, expected %t", actual, code, expected)
		}
	}
}
